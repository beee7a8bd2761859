-- Run it between schema.sql and load.sql, in a distributed database. Each unique key must include
-- the shard key.
ALTER TABLE bookings DROP CONSTRAINT bookings_pkey, ADD PRIMARY KEY (booking_id, service_id);
ALTER TABLE tickets DROP CONSTRAINT tickets_pkey, ADD PRIMARY KEY (booking_id, service_id, ticket_no);

SELECT create_distributed_table(name, 'service_id')
FROM unnest('{services,seat_legs,bookings,tickets}'::regclass[]) AS name;
