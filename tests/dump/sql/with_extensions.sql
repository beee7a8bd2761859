CREATE EXTENSION citext;
CREATE EXTENSION pgcrypto SCHEMA extensions;
CREATE EXTENSION "uuid-ossp";
CREATE TYPE opening_hours AS RANGE (subtype = time);
CREATE TYPE account_state AS ENUM ('open', 'closed');
CREATE CAST (varchar AS account_state) WITH INOUT AS IMPLICIT;

CREATE TABLE web_accounts (
    id uuid DEFAULT uuid_generate_v4(),
    email citext PRIMARY KEY CHECK (email <> 'ROOT' AND email LIKE '%@%'),
    email_hash bytea GENERATED ALWAYS AS (extensions.digest(email::text, 'sha256')) STORED,
    biography text,
    words tsvector GENERATED ALWAYS AS (to_tsvector('english', biography)) STORED,
    hours opening_hours,
    reminder_time timetz(0),
    selection jsonpath
);
CREATE INDEX ON web_accounts USING gin (words);
INSERT INTO web_accounts VALUES
    (uuid_nil(), 'Ann@example.org', DEFAULT, 'Likes trains', DEFAULT, '[8:00,9:00)', '7:00+01', '$.a');
CREATE VIEW matching_accounts AS SELECT email, biography OPERATOR(extensions.%) 'train' AS is_similar
    FROM web_accounts WHERE email = 'ann@example.org' AND words @@ to_tsquery('english', 'train');
CREATE VIEW median_code AS
    SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY code DESC) FROM leg_bookings;
