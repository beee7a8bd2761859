# A crash returned the gateway to a retired cluster secret

**Found by** an independent tester (a model).

**How it showed.** After a rotation, the configuration file gained an unknown option. After a crash the gateway reached no node, and a COMMIT got 08007.

**Cause.** The supervisor kept the options of its start, and sent each new serving process a SIGHUP. When that reload failed, all earlier reloads were undone.

**Fix.** The supervisor reloads too, so a new serving process inherits the secrets and the log level, and reads no configuration. It also holds the TLS contexts, because an invalid certificate file made the next process exit.

**Test.** `test_crash_keeps_the_reloaded_secret_although_the_configuration_is_invalid` and `test_crash_keeps_the_loaded_certificate_although_its_files_are_invalid` in `tests/fault/test_gateway_succession.py`.
