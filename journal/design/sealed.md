# Sealed details

## The problem

At `d15e774e` a new node had a caller's name, her medicines and where she hides her key, 1.1 s after it started. [The model](../../docs/engineer/threats.md#what-is-sealed) says what is built. [The first draft](trust.md#options) has the options that were weighed before any code.

## What building it changed

| the draft said | now | why |
| --- | --- | --- |
| A guest's call key comes from her browser's secret, so her station cannot read her call afterwards | It comes from the node's identity | Every read would have needed a secret from the request, and her node could not have made or repeated a call for her. A stolen laptop now reads its own guests' calls. The API still shows a guest only her own. |
| Answers are sealed as her words are | Answers are public, and the pages say so | A note on a joined row goes to several calls, of which some have no key, and an answer that she cannot read is worse than one that is overheard. Only the caller's node now seals, so no public key is in the open call. |
| A crew's grant says whether it reads all | Every `crew` does, and no `volunteer` | One choice at the desk in place of two. |
| The sealed part is saved with the first or not at all | The call is saved first, and a failure of the part is a 500 | The part names the call by its id. To save it first would also put 600 bytes ahead of the SOS, on the disk and on the air. A node that dies between the two has not answered, so the page repeats the request. With no repeat, readers are told that a part is missing. |
| A caller uses the key that shuts out most | She uses the highest edition | A desk that finds a revoked reader with the key in use makes another, so two desks that revoked apart still agree. |
| Each desk makes a key as soon as it trusts itself | Once it is a station, or has enrolled somebody | A program that only trusts its own key would have found new messages in its inbox. The county's guide makes each desk a station in its first step. |
| Her page says if the desk has her call without its sealed part | Not built | Receipts name pleas only. |

## How it sits on the calls

An intent is split before it is composed, and the parts are merged after the call is folded. So all that composes, repeats or orders a message sees only open fields, and cannot publish a sealed one. A reader that can open a part folds twice, and takes only words and details from the second fold.

- **Rows are made from the open fold.** Otherwise a sheet's crew at a desk could find a hidden place by sorting on distance. Sealed words are indexed apart, where only an owner's search looks.
- **The county's key is found without the index,** by a scan of history that a note in `cache/` resumes. An SOS reads nothing first, and must not start now.
- **A retry is looked for both ways,** sealed and open, since the node may have learnt the key in between. The open call has a tag of what is sealed, keyed by the node, so two requests that differ only there are two calls.

## Wrong guesses

| guess | what happened |
| --- | --- |
| A key can be taken from anyone, since a false one opens nothing | Anyone can seal junk keys to a desk, and each made it copy its ring. It now takes them only from trusted keys, and gives each to itself, so it keeps them when another desk leaves the list. |
| Pins can stay at the open place | A screenshot showed the desk's pin 450 m from a caller who had hidden hers. A reader's pins now use the sealed place. |
| A desk that lacks the key can make a new one every 15 s | By reading: across a slow gateway two desks would outbid each other for ever. The wait now doubles. |
| Keys are a desk's words, so a gateway sends them first | By reading: a revocation among 100 crews would put 100 messages ahead of every call. Crews' copies and sealed parts go after open calls. |
| A padlock shows what is private | A laptop with no emoji font drew a box. The form uses words. |

## Cost

`go test ./internal/dispatch/act -run - -bench Sealing -benchtime 300x -count 3`, on a 32-core VM that was busy with other work (load over 400), so the times are high and rough. The call has 58 bytes of words, a name, a telephone number, 45 bytes of private details, a head count and a position.

| | open | sealed |
| --- | --- | --- |
| The call's body | 189 B | 80 B |
| The sealed part's body | none | 609 B, and 109 B for a second message's header and signature |
| To save it | 3.7 to 5.3 ms | 12 to 14 ms. The open call has gone after the first of its two syncs |
| To read it once | 0.02 to 0.04 ms | 0.44 to 0.58 ms |

So a sealed call costs 609 B more in all, and what packet radio must carry first is 109 B less. Of the part, about 200 B are ids and field names, and 130 B the two HPKE boxes' keys and tags before base64. A reader opens a call afresh at each fold. A cache of call keys would halve that, and has not been tried. A revocation sends one message to each remaining reader.

## Failures that are not explained

Both came on a machine with a load of 400 to 700, where the commit before was not run beside them.

- `./test` broke `prompt`, `passed`, `copies` and `reach` in six acts. Only `county` among them has trusted keys, without which nothing is sealed. At a load near 200, `copies`, `forgetful` and `county` were each played once on both commits side by side, and all six runs kept every promise.
- `TestOutOfReachAJobsDistanceFollowsTheCrew` never showed "may have changed". Its node was cut off while the page still said that nobody was on the way. It passed the one other time that it was run.
