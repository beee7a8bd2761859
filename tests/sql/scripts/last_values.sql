CREATE SEQUENCE tickets;
CREATE SEQUENCE invoices;
SELECT setval('invoices', 10);
SELECT currval('invoices');
SELECT nextval('tickets'), setval('invoices', 5000), lastval(), currval('invoices');
SELECT setval('tickets', 70), lastval();
SELECT setval('tickets', 90, false), lastval();
SELECT nextval('invoices'), lastval();
