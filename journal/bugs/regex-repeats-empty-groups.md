# A regular expression of 442 bytes aborted the primary

**Found by** an independent tester of the limits (a model).

**How it showed.** A hundred empty groups inside three nested `{255}` stalled every session for 11 s, until the watchdog ended the node. Three sessions at once ended all three nodes.

**Cause.** The automaton builds a repetition's operand once for each iteration. The only limit was on its states, and an empty group adds none.

**Fix.** The builder also counts the items that it visits, and fails with 54000 past 1,048,576. That refusal takes under 0.1 s.

**Cost.** A pattern with over eight items for each state can now be refused before it reaches the limit on states.

**Test.** `test_input_whose_cost_outgrows_its_size_is_refused[empty groups]`.
