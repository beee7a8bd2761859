-- The tables of statements.txt.
CREATE TABLE customers (
  id int PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, region int NOT NULL,
  note char(120) NOT NULL, profile jsonb NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, category int NOT NULL, title text NOT NULL, price numeric(10, 2) NOT NULL);
CREATE TABLE orders (
  id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, status text NOT NULL,
  total numeric(12, 2) NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE order_lines (
  order_id int REFERENCES orders, line int, product_id int NOT NULL, quantity int NOT NULL,
  PRIMARY KEY (order_id, line));
CREATE TABLE counters (name text PRIMARY KEY, hits bigint NOT NULL);
CREATE TABLE events (
  id bigserial PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, kind text NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now());

INSERT INTO customers
SELECT n, 'customer' || n || '@example.com', 'Name ' || md5(n::text), n % 50, repeat(md5(n::text), 3),
       jsonb_build_object('tier', n % 3, 'city', 'City ' || n % 500, 'tags', jsonb_build_array('a', 'b'))
FROM generate_series(1, 100000) n;
INSERT INTO products SELECT n, n % 100, 'Product ' || md5(n::text), 1 + n % 9000 / 100.0 FROM generate_series(1, 10000) n;
INSERT INTO orders
SELECT n, 1 + n::bigint * 7919 % 100000, (ARRAY['new', 'paid', 'shipped'])[1 + n % 3], n % 50000 / 100.0,
       timestamptz '2025-01-01 00:00+00' + n * interval '1 minute'
FROM generate_series(1, 500000) n;
INSERT INTO order_lines
SELECT n, line, 1 + (n * 31 + line * 977) % 10000, line FROM generate_series(1, 500000) n, generate_series(1, 3) line;
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (created_at);
CREATE INDEX ON products (category);
CREATE INDEX ON events (customer_id);
