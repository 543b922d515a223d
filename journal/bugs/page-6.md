# page-6: Wrong figures and labels on the web page

**Found by** a model testing the page in a browser.

| It showed | Cause | Now |
|---|---|---|
| "156.5 MiB of 0 B", and "Job b2: ." | A backup has no total and no forecast. | The bytes alone, and the job's stage |
| "Running" for a paused backup | The label ignored the state. | "Paused" |
| "Last finished" beside the time of the cut | | The row says which time that is. |
| No login form after the password of a `reader` | Only status 401 counted as a failed login. | So does 403. |
| "As before the work" while the coordinators hung | The verdict was drawn only after a reply. | It is withdrawn with the other verdicts. |
| "No traffic" for a hung server, and "No job runs" after a restart of the coordinators | The page knows only that it has no measurement. | It says that. |
| No column headings at phone width, and so no sorting | | They stay, as one wrapping line. |
| Labels with a contrast of 3.5 to 4.4 | One set of colours served light and dark pages. | One set for each |

**Tests.** `WebPageDetailsTest` covers the backup's row and the login.

**Not changed.** Under `--max-concurrent-moves 1`, "Waiting for" was empty. By reading, that is work whose one move is copying without a delay. Work that has no slot names that.

**Not examined.** One forecast in that run was five times too short.
