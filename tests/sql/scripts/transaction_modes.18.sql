BEGIN ISOLATION LEVEL READ UNCOMMITTED, DEFERRABLE;
SHOW transaction_isolation;
SHOW transaction_deferrable;
COMMIT AND CHAIN;
SELECT current_setting('transaction_isolation'), current_setting('transaction_deferrable');
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
ROLLBACK;
SHOW transaction_deferrable;

BEGIN;
SET transaction_deferrable = on;
SELECT current_setting('transaction_deferrable');
SET TRANSACTION NOT DEFERRABLE;
ROLLBACK;
SET transaction_deferrable = sometimes;
SELECT set_config('transaction_deferrable', 'on', true);

SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED, DEFERRABLE;
SHOW default_transaction_isolation;
SHOW default_transaction_deferrable;
SHOW transaction_deferrable;
