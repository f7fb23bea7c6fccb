# Going on after more was lost than we promise to survive

**Verdict.** When more is lost than the promises cover, what is affected stops until an operator consents to that very loss. Lost entries keep their places. **This stands.**

## The problem

With two copies gone, Ledgerline stops what is affected rather than guess. Stopping for ever is no answer either: one lost entry would hold
up a subscription, and a lost state entry fifty topics. There must be a way on that only an operator can take, knowing its price.

## Three losses, one command

| What is lost | Who notices | What `cluster accept-loss --yes` does |
|---|---|---|
| The end of an open generation: two seats admit losses | The recovery | Lets it close at what the remaining seats have |
| Entries of a closed generation | A reader, and the command itself, which has every holder scrub | Lists them in the generation's record as lost |
| State entries, or a topic's tail that the state speaks of | The shard, while it loads | Lets it salvage |

A stuck shard posts what it would give up, and the operator's consent is to that very posting, with its epoch and generation. A switch such as
"skip unreadable data" (not built) would excuse every later loss as well. One loss can hide the next, so the command may have to be run up to
three times; each run accepts only what it has printed. While a holder is merely down, nothing of its generations is offered.

## Lost entries keep their places

Cursors count entries, so cutting the lost ones out would shift every later ack. Writing fillers to the storage nodes (not built) would break
the rule that an entry has only one payload. Instead the record lists the ranges; repair does not look for them, the reader returns empty
stand-ins, and dispatch acks those as it does expired messages.

## Salvage errs towards redelivery

If the state still loads, only topics whose cursors no longer fit go back to the start. If it has holes, only names are taken from it (topics,
subscriptions, producers) and every subscription of the shard goes back: a lost record of a trim would shift offsets, and an old cursor could
then skip messages. A ledger whose topic's name is lost becomes `public/default/lost-SHARD-LEDGER-N`, and is never given to another topic.

## Limits

- The command names a topic by its shard and ledger. The broker's alert has the name.
