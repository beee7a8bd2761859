CREATE TABLE hosts (address inet PRIMARY KEY)
INSERT INTO hosts VALUES ('10.1.2.3'), ('10.1.2.3/8'), ('10/8'), ('10.0.0.0/9'), ('192.168.1.5/24'), ('::1'), ('::ffff:1.2.3.4/100'), ('2001:db8::/0')
SELECT address, address::text, address::cidr, host(address), family(address), masklen(address), netmask(address), hostmask(address), broadcast(address), ~address, address + 300, set_masklen(address, 3) FROM hosts ORDER BY 1
SELECT a, b, a << b, a <<= b, a >> b, a >>= b, a && b, a & b, a | b, inet_merge(a, b) FROM hosts x (a), hosts y (b) WHERE inet_same_family(a, b) ORDER BY 1, 2
SELECT '192.168'::cidr, '10.1.2.3'::inet - '10.0.0.0'::inet, '0800.2b01.0203'::macaddr, '8-0-2B-1-2-3'::macaddr
SELECT '10.1.2.3/8'::cidr
SELECT '10.1.2'::inet
SELECT '255.255.255.255'::inet + 1
SELECT B'101' & B'110', ~X'A5', B'1001' << 1, B'1001' >> 2, B'1' || B'01', 5::bit(8), (-2)::bit(40), ('x' || 'ffff00aa')::bit(32)::int, get_bit(B'010', 1), set_bit(B'000', 2, 1), substring(B'1100' FROM 2), bit_count(X'F1'), B'11'::bit(4)
CREATE TABLE flags (states bit(4) DEFAULT B'1010', extra varbit(3) DEFAULT '1')
INSERT INTO flags VALUES (B'1')
INSERT INTO flags VALUES (DEFAULT, '1111')
INSERT INTO flags DEFAULT VALUES RETURNING *
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum
SELECT get_byte('\x01ff', 1), set_byte('\x01ff', 0, 7), get_bit('\x02'::bytea, 1), set_bit('\x02'::bytea, 0, 1)
SELECT position(B'' IN B''), position(B'' IN B'1'), position('' IN ''), position(''::bytea IN ''::bytea)
