# A help point

## The problem

Most people have no app. They needed a router that the county had set up, a typed password, a scanned code and a way past a certificate's warning. With wildcard DNS, a phone's probe was sent to HTTPS under the probe's own host, which no certificate of ours can match.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where the form's rules live | It is an in-process client of the residents' API, with the phone's address and none of its headers | Calling the writer directly would repeat the rations, the rooms and the guest's lock. |
| How it knows a caller | A pass of ten letters, in each link and form. On the machine's own Wi-Fi it follows from her adapter's address | A sign-in browser drops its cookies. Her IP address is reused, and a router may stand for many phones, whose calls each would then see. |
| What an overheard pass can do | Read, add words, and raise the danger. The API's `device` is a keyed hash of it, which never leaves the node | A button to cancel would let anyone in range end her call. The price is that the desk must close it. |
| The address | 198.18.0.1/20, from the range for benchmarks | Android's `NetworkMonitor` has a switch that takes a private address for no internet, and shows no portal. Satellite providers use 100.64/10. |
| Probes | Each gets a 302 to the form, always | Answering "Success" once she has called would close the sheet. But the phone would then take the network for the internet, and the form would not open when she comes back. |
| RFC 8908 and 8910 | DHCP's option 114 is sent only with a certificate that phones trust | Both the API and the page that it names must be on TLS. Without the option a phone probes. |
| NetworkManager | It is told to let go of the adapter, and gets it back | A hotspot of its own would be a second way to do everything, with another dnsmasq to configure. |
| Putting the network back | A shell that undoes each step when its input ends | A `defer` does not run after a kill, and Linux drops the signal for a parent's death when dnsmasq changes its user. |
| A cable that has an address | Names only | A second DHCP server would break the county's network. |

## What was found

A `hostapd` that is killed leaves the adapter an access point, and the next one then restores that. The janitor now sets its type.

A model that followed the manual found four faults in the form, which are mended. A mistyped pass replaced her own. A form from before her call made a second one. A check-in still showed above her open SOS. And a stranger who typed "Boat 7" looked like the enrolled crew.
It also found that sealing had hidden a caller's name from the warning beside her check-in, even at the desk.

## What the vendors say

| source | its rule | the help point |
| --- | --- | --- |
| Android's `NetworkMonitor` | A redirect means a portal, unless the name gave a private address | A 302, from an address that is not private |
| Microsoft's "Captive portals", and its answers on NCSI | A status such as 302 means a hotspot. Redirect every request alike, and never pass the probe with no internet | Each probe of Windows 8 to 11 gets the same 302, before and after her call |
| Apple's "How to modernize your captive network" | iOS probes as it joins, and shows the page that intercepts that. From iOS 14 it also takes the DHCP option | The probe is intercepted. The option is sent with a trusted certificate |

Only the first part of Apple's page was at hand. The address of its probe is from others' descriptions, but every name and path gets the same answer.

## Not tried

No real phone, adapter or NetworkManager: the test has a script in place of `nmcli`. The probes are the systems' published addresses, sent by Go's client.
The Debian service cannot run one, since it has no right to change the network. A crew's phone does not offer the form on its hotspot.
