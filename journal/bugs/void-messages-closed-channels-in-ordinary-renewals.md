# The new rules for tokens ended channels in ordinary renewals

**Found by** a tester of the fixes, a model; mended-orders-2, 3, 4 and 6. [Our own fix](a-token-in-a-hello-escaped-the-checks.md) caused all four.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A channel with an expired earlier token ended if its actor was a second late. | The gateway took silence for the actor's refusal. That guess had been harmless while the messages went on under the next token. | The actor says that it ignores those claims. |
| A session ended whose `renewed` was lost, once that token had expired. | The check of the `hello`'s token was a renewal, which refuses an expired one. | The door says `expired` if that is the only fault, and a token in force then goes on trial. |
| One renewal of 3 KB closed 17 of 60 channels. | Shared claims counted once for each channel. | They count once, and a moving connection carries them once. |
| A bad token between two good ones ended a channel, but only without a connection. | It was recalled, though no door had judged it. | A `hello` shows the first untried token that has messages. |

**Our wrong guess** was that the old limits and guesses could stay as they were, when what followed from them had changed from a wrong token to a closed channel.

**The tests** are the last three of `core/src/gateway/tests/tokens.rs`, and the last three cases of `resuming.script`.

**The cost.** One more kind of news between nodes, and one more dial for each bad token with messages.
