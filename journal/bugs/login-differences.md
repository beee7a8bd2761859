# Health checks, protocol 3.2 and some Unicode passwords failed at login

- HAProxy's check names no database, and expects an authentication request. The gateway now sends that before it looks for the pair.
- Protocol 3.2 only permits longer cancel keys, so the gateway accepts it and keeps 4-byte keys. psql 18 connects and cancels with
  `min_protocol_version=3.2`.
- libidn follows RFC 4013: it normalizes by Unicode 3.2, and then checks. libpq 18 checks first, and normalizes by the current version.
  `apply_saslprep` now runs libidn's profile without its normalization step, and then ICU's NFKC.
  PostgreSQL's development branch has moved most checks after the normalization, so no order will suit every libpq.
  A client that computes the verifier itself, as `\password` does, does not depend on it.

`tests/clients/test_login.py` failed for each of the three before the change.
