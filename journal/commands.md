# A statement as the unit of execution and restart

Each protocol message used to be a restartable step. A prepared UPDATE took six steps, with 20 searches for its portal and two
bindings of its plan, spread over two libraries. It also gave wrong answers: a portal took its snapshot at Execute instead of Bind,
and a failed portal could run again.

| option | verdict |
|---|---|
| A fast path for Bind, Describe, Execute and Sync beside the steps | Two implementations of every protocol rule; the rare one would go untested |
| The whole request as one step | A pipelined request can commit in its middle, which a restart cannot undo |
| A pure function splits a request into commands, and a command is a step (chosen) | One path. A portal is stored and mirrored only if a later step can use it |

[The library's README](../src/request/README.md) has the step rule. `tests/sql/test_generated_messages.py` sends generated message
sequences to Holdfast and to PostgreSQL 15; 60,000 batches gave equal replies. The change's speed was not measured apart from the
[workers](session-workers.md) that it prepared.
