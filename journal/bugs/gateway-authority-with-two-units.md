# A gateway authority with a second OU could certify nodes and administrators

**Found by** an independent tester of access control (a model).

**How it showed.** A node accepted `OU=node` and `OU=administrator` certificates from an authority named `/OU=IT/OU=gateway`.

**Cause.** A subject with a repeated field had no role. That refuses a leaf certificate, but it freed an authority from the restriction.

**Fix.** An authority is restricted if any of its OUs is `gateway`, or any of its common names is that of the generated gateway
authority. Values are compared as UTF-8, whatever their string type. A leaf still needs exactly one OU.

**Cost.** Node and administrator certificates from such an authority stop working.

**Test.** `TlsTest.GatewayAuthorityMayHaveFurtherUnitsAndNames`.
