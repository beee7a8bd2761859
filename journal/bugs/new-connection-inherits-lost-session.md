# A connection that logged in after a pair's restart ended with 08007

**Found by** an independent tester (a model), in a recorded history.

**How it showed.** A second after all nodes of a pair had restarted, a few new connections ended with "the outcome of this request is no longer known". They ran prepared statements without parameters, beside commits across pairs.

**Cause.** The gateway pools idle sessions, and replaces a lost one if the pair says that its request had no effect. The pair did not say so for a statement that it could not identify while it had any prepared transaction, because that could be a `COMMIT PREPARED`. Each branch of a commit across pairs counted.

**Fix.** Such a statement does not count in a request with a routing message, which the first request of a pooled session always has. A connection to a distributed database cannot prepare a transaction.

**Test.** `DecisionEvidenceTest`.
