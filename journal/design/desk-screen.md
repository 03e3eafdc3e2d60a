# The desk's screen, and a crew's jobs

## The problem

The one page carried 2,000 calls, but a laptop showed two at a time, with no order of danger and no sound. It stayed green while a shelter was cut off.

## A second page, from the same modules

A fourth layout of the residents' page would have sent them the desk's code, and kept the SOS button in a third of the desk's screen. So `/desk` is its own page. Its table, crews and stations come from `GET /v1/desk`.
Its chosen call and its orders come from `/page/board`, so that the cards, the outbox, the forms, the alerts and CAP's questions are those of the other page. That costs a second request each second.

With 200,000 calls and 100 crews, in Chromium at 1366×768 against `floodlight node`, in one run on a 32-core VM at load 67:

| what | median | worst | of |
| --- | --- | --- | --- |
| `/v1/desk` | 59 ms | 199 ms | 18 |
| `/v1/pins` | 33 ms | 141 ms | 18 |
| from a click on the next page until its rows are in the document | 136 ms | 186 ms | 15 |

## Decisions

- **The table is live.** The other list holds still, so that a thumb hits what it aimed at. Here a life in danger must go to the top at once. So a row only chooses a call, the choice is by id, and every dialog names the code.
- **A dialog keeps the version that it opened with.** A plea that comes while the desk types its reason is not closed.
- **Undo is a button beside each act,** and no Ctrl-Z. It then works after a reload, on the next shift and from the other desk.
- **Alarms take their room from the map.** Above the table they would push rows off the screen, and move them under the mouse. Rows share the table's height, so 25 fit in the 640 px that a browser's bars leave.
- **Acts wait in the outbox, and orders do not.** An act has a version, so it is safe late. "Evacuate" that goes out when a laptop is opened next morning is not.
- **The language switches in place.** A reload is simpler, and would lose the page while the node is away.

Wrong guesses: "A life is in danger" was first a red toggle, which looked like a second SOS button, and sends nothing. It is now a box to tick, over "Not sent yet".
Enter in the search first chose the top row of the list as it was before the answer, so a quick typist would have got another call.

## Jobs out of reach

The jobs are in the browser's storage, but a reload needs the page too. A service worker asks the node first, and after 4 s opens a copy. Only crews get it.
Chromium refuses a worker under a certificate whose warning was clicked through, which is a county's default, and a test holds that.

| other ways, not built | why not |
| --- | --- |
| The HTTP cache | A reload asks the server for the page again. |
| A `blob:` or `data:` page | The first dies with the tab that made it, and a page may not open the second. |

So under the node's own certificate the page says that it cannot be reloaded out of reach, asks before a reload, and offers the jobs as a text file.
