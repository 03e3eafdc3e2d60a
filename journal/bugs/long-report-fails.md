# `report --limit 10000` failed on a busy desk

**Found by** a model tester (`big_report_fails`).

**Cause.** The client cut every answer at 16 MB, but for a list of types that lacked the report.

**Fix.** That list is gone. Only packed pages and refusals keep the low limit.

**Test.** `TestAReportMayBeLongerThanAPageOfHistory`, which failed without it. **Cost.** A false node can make a client read 1 GB for any document, as it could for the notices.
