# Sealed details

## The problem

At `d15e774e` a new node had a caller's name, her medicines and where she hides her key, 1.1 s after it started. [The model](../../docs/engineer/threats.md#what-is-sealed) says what is built. [The first draft](trust.md#options) has the options that were weighed before any code.

## What building it changed

| the draft said | now | why |
| --- | --- | --- |
| A guest's call key comes from her browser's secret, so her station cannot read her call afterwards | It comes from the node's identity | Every read would have needed a secret from the request, and her node could not have made or repeated a call for her. A stolen laptop now reads its own guests' calls. The API still shows a guest only her own. |
| Answers are sealed as her words are | [They are](#answers), to a public key in her sealed part | So the open call stays small. |
| A crew's grant says whether it reads all | Every `crew` does, and no `volunteer` | One choice at the desk in place of two. |
| The sealed part is saved with the first or not at all | The part follows the call in one write, and a failure of the part alone is a 500 | The part names the call by its id. To save it first would also put 600 bytes ahead of the SOS, on the disk and on the air. At first each had its own sync, and kills left 10 of 24 unanswered calls without their parts. Now the node seals under its lock, once it knows the id. Twelve kills among four senders then left none, for 32 before. [A power cut or a full disk can still part them](../bugs/open/call-loses-its-sealed-part.md). |
| A caller uses the key that shuts out most | She uses the highest edition | A desk that finds a revoked reader with the key in use makes another, so two desks that revoked apart still agree. |
| Each desk makes a key as soon as it trusts itself | Once it is a station, or has enrolled somebody | A program that only trusts its own key would have found new messages in its inbox. The county's guide makes each desk a station in its first step. |
| Her page says if the desk has her call without its sealed part | Not built | Receipts name pleas only. |

## How it sits on the calls

An intent is split before it is composed, and the parts are merged after the call is folded. So all that composes, repeats or orders a message sees only open fields, and cannot publish a sealed one. A reader that can open a part folds twice, and takes only words and details from the second fold.

- **Rows are made from the open fold.** Otherwise a sheet's crew at a desk could find a hidden place by sorting on distance. Sealed words are indexed apart, where only an owner's search looks.
- **The county's key is found without the index,** by a scan of history that a note in `cache/` resumes. An SOS reads nothing first, and must not start now.
- **A retry is looked for both ways,** sealed and open, since the node may have learnt the key in between. The open call has a tag of what is sealed, keyed by the node, so two requests that differ only there are two calls.

## Answers

At first answers were public, with a warning on the pages. "On our way, Mrs Ortiz, key under the pot" then gave away all that she had sealed, and a warning is no fix.

| question | chosen | not taken, and why |
| --- | --- | --- |
| Sealed to whom? | The call's key | A key for answers alone would need its own wraps and job keys, for the same readers. |
| Within the act? | In a message of their own | An amateur gateway would have to drop the claim with its words. |
| After the act, like her part? | Before it, and the act has their hash | Words that follow can be lost to a crash, and each alert would first quote `[sealed]`. A claim waits one more sync, which an SOS must not. |
| Are all answers sealed? | Those of a node that can read the call | A neighbour has nothing to give away, could not read his own words again, and needs other neighbours to read them. |
| A row with a call that has no key | Its node sends one when it hears of the join. Until then the row's answers are public, and the page says so | To withhold "go to the roof" from one of its callers puts the defence above the rescue. With no key ever, each answer could give away what the others had sealed. A key with every call costs each a second message. A desk could seal to her signing key, which would also reach a phone that is off, but that uses one key for two jobs. |
| Who decides that words are sealed? | The page, as it has shown it | The node may decide otherwise by the time that a waiting answer reaches it. It also sealed a sheet's crew's words that the page had called public, which that crew could then not read. |
| How do a row's other callers read a crew's words? | Each call gets them as a note, under its own key | To give one caller another's key gives her the other's details. |
| What does a guest's ration count? | The act and its words as one | As two, a guest with one token would spend it on the words at each retry, and never send the act. |

A browser found what the tests of nodes had not: the API refuses a guest's message that has no device, so a sheet's crew could send no sealed words. By reading, a gateway at a desk would have put a main call's opened answers on the air, for a handheld whose call was joined to it. It leaves them out.

## A check-in beside a sealed name

A shelter cannot read the name on another node's call, so its **Find someone** cannot say that she has called since she checked in. A desk could say so, in public or sealed to stations. But anyone can check in under any name and date, and anyone can search. The warnings would then tell him which names have called, and their timing which call is whose. A keyed hash at stations gives the same answers. The desk and the crews see the warning, so no rescue depends on it, and the page says that such a call is not shown.

## Wrong guesses

| guess | what happened |
| --- | --- |
| A key can be taken from anyone, since a false one opens nothing | Anyone can seal junk keys to a desk, and each made it copy its ring. It now takes them only from trusted keys, and gives each to itself, so it keeps them when another desk leaves the list. |
| Pins can stay at the open place | A screenshot showed the desk's pin 450 m from a caller who had hidden hers. A reader's pins now use the sealed place. |
| A desk that lacks the key can make a new one every 15 s | By reading: across a slow gateway two desks would outbid each other for ever. The wait now doubles. |
| Keys are a desk's words, so a gateway sends them first | By reading: a revocation among 100 crews would put 100 messages ahead of every call. Crews' copies and sealed parts go after open calls. |
| A look at the list of trusted keys once a minute is enough | A new desk waited that long for earlier keys, since a change of the list sends no message. A desk or a station now looks every 2 s. A phone does not, to spare its battery. |
| What the node knows of the county is current when it goes to sleep | A look that took over half a second left a new crew a minute without the key. `mobile`'s test showed that once, at a load of 130. The node now sleeps only on what it has read. |
| The frames can be searched for a phrase | Bodies travel in a compact code, so the search found no open words either. The test expands them, and wants to find an open phrase. |
| A padlock shows what is private | A laptop with no emoji font drew a box. The form uses words. |

## Cost

`go test ./internal/dispatch/act -run - -bench Sealing -benchtime 200x -count 3`, on 6 cores of a VM that was busy with other work (load 130), so the times are high and rough. The call has 58 bytes of words, a name, a telephone number, 45 bytes of private details, a head count and a position. The answer is a claim with 40 bytes of words. Each message also has 109 B of header and signature.

| | open | sealed |
| --- | --- | --- |
| The call's body | 189 B | 80 B, and a part of 664 B |
| To save it | 3.3 to 4.5 ms | 12 to 16 ms. The open call has gone after the first of its two syncs |
| To read it once | 0.02 to 0.03 ms | 0.35 to 0.47 ms |
| The answer's body | 171 B | 166 B, and a part of 293 B |
| To save it | 3.1 to 4.8 ms | 13 to 19 ms |

So a sealed call costs 664 B more in all, and what packet radio must carry first is 109 B less. Sealed words in an answer cost 397 B more, and an answer with no words nothing. Of her part, about 200 B are ids and field names, 55 B the key for answers, and 130 B the two HPKE boxes' keys and tags before base64. A reader opens a call afresh at each fold. A cache of call keys would halve that, and has not been tried. A revocation sends one message to each remaining reader.

## Failures that are not explained

Both came on a machine with a load of 400 to 700, where the commit before was not run beside them.

- `./test` broke `prompt`, `passed`, `copies` and `reach` in six acts. Only `county` among them has trusted keys, without which nothing is sealed. At a load near 200, `copies`, `forgetful` and `county` were each played once on both commits side by side, and all six runs kept every promise.
- `TestOutOfReachAJobsDistanceFollowsTheCrew` never showed "may have changed". Its node was cut off while the page still said that nobody was on the way. It passed the one other time that it was run.
