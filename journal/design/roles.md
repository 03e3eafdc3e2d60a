# Letting residents use a shelter's laptop

To serve phones, a node had one token with full power, over plain HTTP. Whoever had it could take the inbox, cancel
any call of that node, and on a trusted node order an evacuation. Browsers gave no position to the insecure page.

## A second address

| option | why not, or why |
| --- | --- |
| Role tokens on `--api` | The owner's token and its documented behaviour would share a path with strangers, and so would its 256 connections. |
| A proxy such as Caddy in front | A second program to install, and it cannot vet bodies. All phones would have its address. |
| **A second listener with the same handler** | `--api` is untouched, and residents cannot take the connections of the laptop's own screen. |

Residents have no token. One on a poster is no secret, makes the address too long to type, and could only ever keep out
someone who needs help. Anyone on the Wi-Fi can already run a node. For the same reason a wrong token is a resident's and
not a refusal. A path is the owner's unless it is listed, and an act is refused unless it is listed.

## Whose words are they?

Everything that a node sends has its key. Refusing `notice` and `close` looked like enough, and was not: a resident's
"Mill Lane is safe" would still have had the county's name beside it. And a `device` is public on the mesh, so anyone could
copy one and cancel its call.

| option | cost |
| --- | --- |
| Serve no guests from a trusted node | It refuses an SOS at the desk, and a node cannot know who else trusts it. |
| A second node in the process, with its own key | Twice the disk and CPU. Only this one would also hold for nodes of older releases. |
| Sign with a key for each guest | The protocol knows one origin to a node, for its fair rate and for what it never gives up. |
| The page hashes its secret, and the node checks | Unknown keys of the trailer would pass unread, and a plain `curl` could not call. |
| **The node writes the body afresh, with `~` and a hash as its device** | Older nodes show the key's name beside a guest's words, so the changelog says to update first. |

The mark is in the device and not in a key of its own, because the fold tells speakers apart by key and device: a speaker
is then trusted or not in whatever order its messages come. The hash has no salt, so no restart or lost file costs
a caller her call, and it is as long as the page's own device, so a full SOS still fits.

## Fairness

`go test ./cmd/floodlight -run - -bench Shelter -benchtime 1x` has a real node, 500 phones that poll each second, and one
that floods on 200 connections (3,000 silent ones). Fifty newcomers each shake hands and send an SOS. The figures are their median and slowest
times in ms, one run each, on 12 cores of an AMD EPYC VM with a load average of 28 to 66, so only large gaps mean anything. With no flood it is 4 and 8.

| flood | defence | without it | with it |
| --- | --- | --- | --- |
| Calls under new devices | A ration for each address | Only 40 newcomers were served in two minutes | 86, 231 |
| Handshakes | 50 a second for each address | 515, 1,321 | 42, 127 |
| Polls | Turns by address | 208, 357 | 251, 547 |
| | Turns, with a rest of three times the work | | 5, 14 |
| Silent connections | Close those of the address with most | A phone whose handshake took 2 s was cut off | 554, 959, and it is served |

Two guesses were wrong. I expected turns alone to share the CPU. They gained nothing, since the next in line starts at once
and the node's one thread is never idle. And closing the hog's connections gained no time (590 and 2,723 without, 605 and 3,218 with),
so I nearly took it out. What it saves is a slow honest phone, which the older rule, to close whoever has kept the server waiting longest, picks first.

A ration refuses and does not queue: a queue would hold connections, and the page already tries again. Calls, replies and statuses have one
each, so her own chatter never costs her an SOS.

An address first had ten phones' worth of calls. That is 60 false calls at once, or three pages of a crew's list, so it now has three phones' worth.
I considered marking each call with a hash of its address, so that the list could set back one address's calls and the ration could be
generous. A retry from a new address would then be another body, and so a second call. What is left is that 18 callers behind one router
make the 19th wait 6 s, and that a program with many addresses has many rations.

## Certificates

A private authority would end the warnings, but residents would have to install a root that can pose as any site. So the node's own
certificate is a plain leaf. There is one for each address, made on first use, because a service starts before its Wi-Fi does, and a single
certificate would either name the wrong address or change and make every phone warn again. The sheet is a page and not a file for the same reason.
In Chromium, going on past the warning gives a secure context, and a position. The test grants the permission through the debugger, so no real prompt, and no Safari, has been tried.
