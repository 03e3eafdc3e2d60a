# A crew cannot reload out of reach under the node's own certificate

**Found by** a model, while building [the jobs that a crew keeps](../design/desk-screen.md#jobs-out-of-reach). **Open.** Nothing is lost: the jobs and unsent answers are there when the node is next in reach.

**Cause.** A reload needs the page itself, which only a service worker or the HTTP cache can give without the node. Chromium refuses a worker past a certificate's warning.

**What failed.** A test server gave a page with `max-age` of a year and `immutable`, and then with `stale-while-revalidate` and `stale-if-error`, and stopped answering. Both gave the same in Chromium 156:

| | reload | opening the address | `fetch` with `force-cache` |
| --- | --- | --- | --- |
| Past a certificate's warning | fails | fails | fails |
| Plain HTTP | fails | opens | answers |

So nothing is cached past a warning, and a reload asks the server in any case. Caching for plain HTTP alone would not mend a reload, and would give phones an old page after an upgrade. Safari and Firefox were not tried.

**Left to try.** Only a certificate that the phone trusts, such as one from an authority that each crew installs. That is a new feature.

**Test.** `TestKnownBugJobsDoNotOutlastAReloadUnderTheNodesOwnCertificate` shows it.
