# One key ran twice, for a backend and a player of one name

**Found by** the tester of the libraries, a model; libraries-2.

**How it showed.** `shop` repeated a call with a token that lacked `backend`, and it ran again.

**Cause.** The two have desks of their own, as they have sessions and budgets of their own.

**Fix.** A desk notes a new key, and then asks the key's other desk for the same call. It passes on that one's outcome, waits if the call runs there, and otherwise makes it. If both ask at once, the player's gives way.
A desk that has no keys isn't asked again until it has asked in turn. That rests on the order of one actor's letters and answers. No receipt moves, so stored keys are found as before, and from both sides.

**What was turned down.** At first we only said so on the page. One desk for both would lose the stored keys of one, give a player 64 desks with 64 times its limits, and let a player with a backend's name use up its keys.
So only the very same call counts as a repeat, and only if the token may send that message.

**Test.** `a_call_with_a_key_runs_once_though_only_one_token_of_its_subject_has_backend`.

**Cost.** The first key of each pair of desks takes two more commits, and its body makes one more round trip. That is once for each of a backend's desks, and up to 64 times in the life of a player's.
Such a look makes the missing desk and ends it at once. If a subject does use both sorts of token, each new key pays, and waits while the other desk is stopped.

**The fix leaked answers,** as found by a tester of the fix, a model; tried-sessions-1. A player with a backend's name read its answer past `admit`, and the backend took the player's refusal for its own 200.
A handler may judge its caller by `backend`, so no check at the desk can make that safe. The repeat now gets 504, which says that the call has run, and its desk keeps that.

**What is left.** Such a repeat doesn't get the same answer. And a player with a backend's name can forestall a `public` call whose key and body it knows, which the backend learns by the 504. That can't be avoided if the call is to run only once.

## Why the rest has no fix

A node can't tell the subject's server, whose one token lacks `backend`, from a player who has that subject. Both send the same bytes under the same claims. For a call that was first made without `backend`, its repeat with it can get three things.

| the repeat | is wrong if the first caller was |
| --- | --- |
| runs | the server, since the call then runs twice |
| gets the first answer | a player, since the handler's refusal of that player then passes for the backend's answer |
| is told that the call has run | neither, though a player has then forestalled it |

In the other order, the backend's answer would reach a player past `admit`. Asking `admit` first doesn't help, since the handler may judge by `backend` too, and `Client` is plain data whose reading nobody sees.
To refuse keys to tokens without `backend` once their subject has had one with it wouldn't help either, since the player may come first.
So the 504 stays, as the only response that is true in both cases. `excluded_a_backends_call_is_answered_though_a_token_without_backend_has_made_it_first` shows it.
