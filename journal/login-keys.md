# The keys of a distributed connection

## Problem

A connection opens sessions on further pairs for as long as it lasts, without its password. The ticket for that depended only on the role's id and one stored key. So it outlived
a change of the password, and nothing could rotate the key. Yet an established PostgreSQL session survives both.

## Options

| option | result |
|---|---|
| Tickets that expire, and that an open session renews | Needs agreeing clocks, and idle connections must renew too. A holder can renew for ever without any session |
| A hash of the password in the ticket | A password change ends every connection at its next change of pair |
| **That hash and the nodes' secrets, or else the token of an open session** | Chosen. An outdated ticket gives only what the open session gives anyway |

The key that signs a connection's state is derived in the same way, and a session that another one has sponsored inherits it. So idle connections need no new signatures after a rotation.
The cost is one round trip between pairs for each new session of a connection whose credentials have changed.
