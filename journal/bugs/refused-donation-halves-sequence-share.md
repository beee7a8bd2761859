# A donor without a standby halved its share of every sequence every 5 s

**Found by** an independent tester (a model), before any release had the code.

**How it showed.** One pair was promoted by force while the other had no standby. After 45 s, both stepped by 1024 and not by 4. After 175 s the share could not be split again, and the promoted pair never served.

**Cause.** The donor halves its share outside its transaction, so that `nextval` needs no lock. The commit was refused after 5 s, the promoted pair asked again, and the donor split again.

**Fix.** The donor keeps the offered half in a counter, and its transaction writes that value into a catalog entry. While the two differ, nobody has received the half, and the next request gets it.
A donor that is promoted or restored itself forgets its offer, because it may have lost the entry.

**Rejected.** Refusing the request while commits are disabled: any other repeated failure of the commit would still split the share.

**Still open.** An answer that is lost after its commit wastes that half, once for each such fault.

**Test.** `test_donor_without_a_standby_halves_its_share_once`.
