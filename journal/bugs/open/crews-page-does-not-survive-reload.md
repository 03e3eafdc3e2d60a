# A crew's page does not survive a reload

**Status.** Open: pages

**For users.** A crew's page does not survive a reload out of reach, under the node's own certificate or plain HTTP. Use the county's certificate, or the file that is saved with each accepted job.

**Tests.** `TestKnownBugJobsDoNotOutlastAReloadUnderTheNodesOwnCertificate`.

**Notes.** [Chromium allows no service worker there, and caches nothing](../crew-reload-under-own-certificate.md).
