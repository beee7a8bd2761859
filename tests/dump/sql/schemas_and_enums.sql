CREATE SCHEMA sales;
CREATE SCHEMA "Empty Schema";
CREATE TYPE sales."State" AS ENUM ('held', 'paid', 'it''s void');
CREATE TYPE no_labels AS ENUM ();
ALTER TYPE sales."State" ADD VALUE 'authorized' BEFORE 'paid';
CREATE TABLE orders (id serial PRIMARY KEY, state sales."State");

SET search_path = sales, public;
CREATE TABLE orders (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    public_id serial REFERENCES public.orders,
    state "State" NOT NULL DEFAULT 'held' CHECK (state IN ('held', 'authorized', 'paid')),
    history "State"[] DEFAULT '{held}',
    is_open bool GENERATED ALWAYS AS (state < 'paid') STORED
);
CREATE INDEX ON orders (state) WHERE state <> 'paid'::"State";
CREATE VIEW public.open_orders AS
    SELECT id, state, enum_last(NULL::"State") FROM orders WHERE state < "State" 'paid';
INSERT INTO public.orders (state) VALUES ('it''s void'), (NULL);
INSERT INTO orders (state, history) VALUES ('paid', '{held,"it''s void"}'), ('authorized', DEFAULT);
COMMENT ON SCHEMA sales IS 'Orders';
COMMENT ON TYPE "State" IS 'In chronological order';
GRANT USAGE ON SCHEMA sales TO application;
GRANT SELECT ON ALL TABLES IN SCHEMA sales TO application;
RESET search_path;
