# A typed IP address is not sent on to the certificate's name

**Reported.** Port 80 sends `http://192.0.2.7` on to `https://192.0.2.7`, where the browser warns, though the county's certificate is good for a name.

**It is no bug.** Each sheet prints the address under "If that does not open", for a phone on which the name fails. Whoever types it is most likely on such a phone,
and a redirect to the name would leave her with no page. The node cannot tell whether her phone resolves the name. Shelters may also share a name, so it can lead to another laptop.

**Not built.** A page on port 80 that tries the name by script, and falls back on the address. A browser's storage belongs to one host, so a caller who came back by the other would lose her call.

**Test.** `TestARedirectKeepsTheHostThatWasTyped`.
