openapi: 3.0.3
info:
  title: Floodlight node
  version: "1"
  description: >
    Send and read the messages of a Floodlight mesh through one node. Every failure is a Problem.
    Any call can fail with 401 (the node has a token, and the request lacks it) or 403 (the request
    comes from another web site, or names a Host that is not loopback on a node with no token or one of under 12 bytes).
    With no token, the inbox and the office's acts are only for root and the node's own user.
    On the address of --https, a request has the role of its token: desk, crew, or with none resident.
    What that role may not do gets 403 too.
    Every answer has a Floodlight-Run header. A request that repeats it gets 503 once the node has restarted.
servers:
  - url: /
security:
  - {}
  - token: []
paths:
  /v1/messages:
    post:
      operationId: send
      summary: Save a message, which the mesh then carries to every node
      description: >
        The answer comes once the message is durable on this node's disk. A body has 1 to 2,048 bytes,
        counted after JSON escapes are undone. Any content type but application/octet-stream is read as JSON.
        While a burst fills the radio, a status waits before it is saved or refused, so allow it 30 s.
      parameters:
        - name: kind
          in: query
          description: Required with application/octet-stream, and refused with JSON.
          schema: { $ref: "#/components/schemas/Kind" }
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Draft" }
          application/octet-stream:
            schema: { type: string, format: binary }
      responses:
        "201":
          description: Saved.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id]
                properties:
                  id: { $ref: "#/components/schemas/ID" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "413": { $ref: "#/components/responses/TooLong" }
        "429":
          description: >
            Nothing was saved. mesh_full: the mesh has no room for a status; an SOS never gets this.
            too_fast: a resident or a crew has sent more than its ration.
          headers:
            Retry-After:
              description: Seconds to wait.
              required: true
              schema: { type: integer, minimum: 1 }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Problem" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507": { $ref: "#/components/responses/DiskFull" }
    get:
      operationId: history
      summary: Read history, as a page or as a live stream
      description: >
        History is in this node's order of arrival. Reading it leaves the inbox as it is. A page with
        fewer messages than the limit is the last for now.
      parameters:
        - name: cursor
          in: query
          description: Where to begin. The default is start, or end with order=newest.
          schema: { type: string, pattern: "^([0-9]+|start|end)$" }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }
        - name: order
          in: query
          schema: { type: string, enum: [oldest, newest], default: oldest }
        - $ref: "#/components/parameters/Wait"
        - name: follow
          in: query
          description: "Stream server-sent events. So does Accept: text/event-stream."
          schema: { type: boolean, default: false }
        - name: Last-Event-ID
          in: header
          description: Where a stream resumes. It overrides cursor.
          schema: { $ref: "#/components/schemas/Cursor" }
      responses:
        "200":
          description: >
            A page, or a stream whose events each have an Entry as data and its next as id. With
            Accept: text/event-stream, a 500 or 503 comes as one event named problem, so that EventSource tries again.
            A stream whose cursor is from another history begins with an event named restarted, and goes on from the start.
            An event named given_up counts the messages given up since the last one. The next message counts them again.
          content:
            application/json:
              schema: &page
                type: object
                additionalProperties: false
                required: [messages, next]
                properties:
                  messages:
                    type: array
                    items: { $ref: "#/components/schemas/Entry" }
                  next: { $ref: "#/components/schemas/Cursor" }
                  given_up: { type: integer, description: "Messages between the last of these and next that the node has given up." }
                  restarted: { type: boolean, description: "The cursor was from another history, so it was taken for start." }
            application/octet-stream:
              schema: { type: string, format: binary, description: "The page packed, if Accept asks for that. docs/developer/api.md has the layout." }
            text/event-stream:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/latest:
    get:
      operationId: latest
      summary: Read the most recent messages, newest first
      description: >
        Messages that came late, by catch-up, are placed by their senders' clocks. The page's next is the
        end of history, from which to follow.
      parameters:
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: *page
            application/octet-stream:
              schema: { type: string, format: binary, description: "The page packed, if Accept asks for that." }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/inbox:
    post:
      operationId: take
      summary: Take messages that have never been handed over
      description: >
        A node has one inbox, and hands each message over at most once, across restarts. Keep the
        receipt together with the messages, and show it next time.
      parameters:
        - name: receipt
          in: query
          description: Of the last batch that the application kept. Leave it out only the first time.
          allowEmptyValue: true
          schema: { $ref: "#/components/schemas/Receipt" }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 256, default: 256 }
        - $ref: "#/components/parameters/Wait"
      responses:
        "101":
          description: "The request had wait=60 and Upgrade: floodlight-inbox, and the connection is now a line. docs/developer/api.md gives the layout."
        "200":
          description: A batch, which may have no messages. Keep its receipt even then.
          content:
            application/octet-stream:
              schema:
                type: string
                format: binary
                description: If the Accept header is just this type. docs/developer/api.md gives the layout.
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [messages, receipt]
                properties:
                  messages:
                    type: array
                    items: { $ref: "#/components/schemas/Message" }
                  receipt: { $ref: "#/components/schemas/Receipt" }
                  given_up: { type: integer, description: "Messages that the node gave up for want of room, since the last batch, before they were taken." }
                  maybe_given_up: { type: integer, description: "More of those, which you may or may not have. Only after a resume at a node that has forgotten their ids." }
                  skipped:
                    description: >
                      History that was handed over after the receipt shown, and so never arrived.
                      It is not handed over again. Read it with GET /v1/messages.
                    type: object
                    additionalProperties: false
                    required: [from, to]
                    properties:
                      from: { $ref: "#/components/schemas/Cursor" }
                      to: { $ref: "#/components/schemas/Cursor" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409": { $ref: "#/components/responses/Conflict" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507": { $ref: "#/components/responses/DiskFull" }
  /v1/inbox/resume:
    post:
      operationId: resume
      summary: Reopen the inbox after unknown_receipt
      description: None of the ids is handed over again, whether or not the node holds it yet. The request may have 4 GiB.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [have]
              properties:
                receipt:
                  description: >-
                    The receipt that was refused. The application is then handed all of history that
                    it lacks. Without it, the inbox goes on from where it was.
                  $ref: "#/components/schemas/Receipt"
                have:
                  description: Every id that the application has been handed.
                  type: array
                  items: { $ref: "#/components/schemas/ID" }
      responses:
        "200":
          description: The receipt to show next.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [receipt]
                properties:
                  receipt: { $ref: "#/components/schemas/Receipt" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409": { $ref: "#/components/responses/Conflict" }
        "413": { $ref: "#/components/responses/TooLong" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507": { $ref: "#/components/responses/DiskFull" }
  /v1/calls:
    get:
      operationId: calls
      summary: Read the calls for help that changed from a cursor on
      description: >
        Each call comes once, as it stands now, in the order of the last changes. left names each call that changed
        and that the filter does not pick. One that it could have picked before the cursor comes as well, so that a follower
        learns when it is taken or closed. A call also comes again, ahead of the others, when a claim on it lapses.
      parameters:
        - name: cursor
          in: query
          description: An earlier answer's next, or a call's cursor. It stays good across restarts.
          schema: { type: string, pattern: "^([0-9]+(-[0-9]+)?([.][0-9a-z]+){0,3}|start|end)$", default: start }
        - name: limit
          in: query
          description: A page also ends once it has about 256 KB.
          schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }
        - $ref: "#/components/parameters/Wait"
        - name: state
          in: query
          explode: false
          schema: { type: array, items: { $ref: "#/components/schemas/State" } }
        - name: untaken
          in: query
          description: Only open calls that nobody is going to, or has called resolved.
          schema: { type: boolean, default: false }
        - name: search
          in: query
          description: "Words that are all in what the caller has written, ignoring case, accents and the punctuation around them. A number must be whole, but a telephone number may be punctuated in any way. A word may also begin her fingerprint."
          schema: { type: string, maxLength: 200 }
        - name: near
          in: query
          description: A latitude and a longitude with decimal points, or a US National Grid reference. It needs within_m.
          example: 38.314,-76.421
          schema: { type: string }
        - name: within_m
          in: query
          schema: { type: number, minimum: 0, exclusiveMinimum: true }
        - name: whole
          in: query
          description: Gives each call all of its replies, and what the export needs to name its versions in CAP.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: A page of changes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [calls, left, next, more, missed, restarted]
                properties:
                  calls:
                    type: array
                    items: { $ref: "#/components/schemas/Call" }
                  left:
                    description: The ids of the calls that changed and that the filter does not pick. These alone end no wait.
                    type: array
                    items: { type: string }
                  next: { type: string, description: The cursor to ask with next. }
                  more: { type: boolean, description: More changes are ready. }
                  missed:
                    type: boolean
                    description: >
                      The node's full disk has given up a message from after the cursor, or the call that one was about.
                      It is also set with restarted.
                  restarted:
                    type: boolean
                    description: >
                      The cursor is from another history or from other trusted keys, so this is the first page
                      from the start. Forget the calls that came before, and go on from next.
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "503": { $ref: "#/components/responses/Unavailable" }
    post:
      operationId: callForHelp
      summary: Make a call for help
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                <<: &intent
                  text: { type: string }
                  name: { type: string, maxLength: 40 }
                  people: { type: integer, minimum: 0, maximum: 9999 }
                  at:
                    type: object
                    additionalProperties: false
                    required: [lat, lon]
                    properties: { lat: { type: number }, lon: { type: number } }
                  at_s: { type: integer, format: int64, description: "When the position was taken, in Unix seconds." }
                  within_m: { type: integer, description: How coarse it is. }
                  place: { type: string, description: "The position in words, of up to 200 bytes. It also becomes the last line of the text." }
                  moved: { type: boolean, description: Her earlier position no longer holds. }
                  uncounted: { type: boolean, description: Nor does the earlier number of people. }
                  danger: { type: string, enum: [life, normal, low], description: "Only a triage may say low. One with none takes the override back." }
                  phone: { type: string, description: "Up to 80 bytes. Like her name, it is sealed if the node knows a county's key, and otherwise public. Readers get it as a line of the text." }
                  private: { type: string, description: "Likewise, up to 1,000 bytes." }
                  words: { type: string, enum: [open, sealed], description: "Who reads the text. By default a caller's is sealed, unless a life is in danger or she has given no place. A helper's is, if the node can read the sealed part of any call of the row." }
                  hide_place: { type: boolean, description: "Leave open only a square of about a kilometre. By default her place is as hidden as it was." }
                  seal_to: { type: string, description: "As /v1/enrolment gave it when her form said that the call would be sealed. It is used if the node has lost the county's key since." }
                  device: { type: string, maxLength: 64, description: "Tells apart the phones of one node. Without it the node itself speaks." }
                for_other: { type: boolean, description: It is for someone other than its sender. }
                exercise: { type: string, description: "The id of an exercise, which makes the call practice." }
                continues:
                  type: string
                  description: >
                    The id of an earlier call, which gives its words and the details that are left out. If this device
                    has an open call that continues that one, the request updates it.
                earlier: { type: string, description: "That call's words, in case the node has lost it." }
                unsure: { type: boolean, description: "She may have left that call's position. It is marked as stale, or as left if she ended that call herself." }
      responses: &acted
        "201":
          description: Saved.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, call, as]
                properties:
                  id: { $ref: "#/components/schemas/ID" }
                  call: { $ref: "#/components/schemas/ID" }
                  as: { type: string, description: The device that the message shows to the mesh. }
                  sealed: { type: boolean, description: "Some of it is sealed. Otherwise all of it is public." }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "404": { $ref: "#/components/responses/Refused" }
        "409": { $ref: "#/components/responses/Refused" }
        "413": { $ref: "#/components/responses/TooLong" }
        "429": { $ref: "#/components/responses/Refused" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507": { $ref: "#/components/responses/DiskFull" }
  /v1/calls/{id}/acts:
    post:
      operationId: act
      summary: Say something about a call
      parameters:
        - name: id
          in: path
          required: true
          description: As for reading a call. A resident must give the whole id.
          schema: { type: string }
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [act]
              properties:
                <<: *intent
                act: { type: string, enum: [update, cancel, resolved, on_my_way, withdraw, close, reopen, note, triage, assign, unassign, join, split] }
                crew: { type: string, description: "For assign and unassign: a crew's id." }
                into: { type: string, description: "For join: the other call's id or code." }
                version: { type: string, description: "The call's, as the user saw it. Without it she has seen all that the node has." }
                side: { type: string, enum: [caller, helper], description: "Without it, whoever made the call speaks as its caller. With caller, a device on the node's own machine also speaks for calls that have no device." }
                as: { type: string, description: "That of the call's own answer, for its cancel at a node that has lost it." }
      responses: *acted
  /v1/calls/{id}:
    get:
      operationId: call
      summary: Read one call, as JSON or as a CAP 1.2 alert
      parameters:
        - name: id
          in: path
          required: true
          description: The call's code, its id, or at least the first 8 digits of that.
          schema: { type: string }
        - name: format
          in: query
          schema: { type: string, enum: [json, cap], default: json }
      responses:
        "200":
          description: The call as it stands.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Group" }
            application/cap+xml:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409": { $ref: "#/components/responses/Refused" }
        "404":
          description: The node's list has no such call.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Problem" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/desk:
    get:
      operationId: desk
      summary: Read all that a desk's screen shows
      parameters:
        - { name: show, in: query, schema: { type: string, enum: [open, waiting, assigned, taken, overdue, ended], default: open } }
        - { name: search, in: query, description: "As for /v1/calls, or a call's code. It also finds the latest 40 texts of desks and helpers on a call.", schema: { type: string } }
        - { name: near, in: query, schema: { type: string } }
        - { name: within_m, in: query, schema: { type: number } }
        - { name: skip, in: query, schema: { type: integer, minimum: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200, default: 25 } }
        - { name: flood, in: query, description: "With `closed` and no search, each flood's first call stands for the others. A flood's id lists only its calls.", schema: { type: string } }
        - { name: aside, in: query, description: "The `set_aside` of up to 50 floods, with commas between. Their calls come after all other real ones.", schema: { type: string } }
      responses:
        <<: &readFailures
          "400": { $ref: "#/components/responses/Malformed" }
          "401": { $ref: "#/components/responses/BadToken" }
          "403": { $ref: "#/components/responses/Foreign" }
          "503": { $ref: "#/components/responses/Unavailable" }
        "200":
          description: Real calls come before practice, then the gravest. Of one danger, triaged calls are first, and all but the first of a flood last. Then comes the longest wait. Ended ones come latest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/Desk" } } }
  /v1/pins:
    get:
      operationId: pins
      summary: Read the open calls that have a position
      parameters:
        - { name: box, in: query, description: "South, west, north and east in degrees, with commas between.", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 5000, default: 500 } }
      responses:
        <<: *readFailures
        "200":
          description: In the order of the desk's list.
          content: { application/json: { schema: { $ref: "#/components/schemas/Pins" } } }
  /v1/report:
    get:
      operationId: report
      summary: Read the log for the next shift
      parameters:
        - { name: format, in: query, schema: { type: string, enum: [html, text, json], default: html } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 500 } }
      responses:
        <<: *readFailures
        "200":
          description: With node and ended, and the orders that have ended too.
          content: { application/json: { schema: { $ref: "#/components/schemas/Desk" } }, text/html: { schema: { type: string } }, text/plain: { schema: { type: string } } }
  /v1/position:
    get:
      operationId: position
      summary: Read a position in degrees or in the US National Grid
      parameters:
        - { name: text, in: query, description: "Such as 38.314,-76.421 or 18S UH 7577 4160.", schema: { type: string } }
      responses:
        <<: *readFailures
        "200":
          description: The position in both forms.
          content: { application/json: { schema: { $ref: "#/components/schemas/Place" } } }
  /v1/station:
    get:
      operationId: ownStation
      summary: Read this node's setting as a station
      responses:
        <<: *readFailures
        "200":
          description: It is a station.
          content: { application/json: { schema: { $ref: "#/components/schemas/Setting" } } }
        "404": { $ref: "#/components/responses/Refused" }
    put:
      operationId: setStation
      summary: Make this node a station
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Setting" } } } }
      responses:
        <<: &writeFailures
          "400": { $ref: "#/components/responses/Malformed" }
          "401": { $ref: "#/components/responses/BadToken" }
          "403": { $ref: "#/components/responses/Foreign" }
          "404": { $ref: "#/components/responses/Refused" }
          "409": { $ref: "#/components/responses/Refused" }
          "413": { $ref: "#/components/responses/TooLong" }
          "429": { $ref: "#/components/responses/Refused" }
          "500": { $ref: "#/components/responses/Failed" }
          "503": { $ref: "#/components/responses/Unavailable" }
          "507": { $ref: "#/components/responses/DiskFull" }
        "200":
          description: The data folder remembers it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Setting" } } }
    delete:
      operationId: unsetStation
      summary: Make this node no station
      responses:
        <<: *writeFailures
        "200":
          description: The mesh is told.
          content: { application/json: { schema: { type: object } } }
  /v1/stations:
    get:
      operationId: stations
      summary: Read the stations
      responses:
        <<: *readFailures
        "200":
          description: Those with an alarm come first.
          content: { application/json: { schema: { type: object, required: [stations, network], properties: { stations: { type: array, items: { $ref: "#/components/schemas/Station" } }, network: { $ref: "#/components/schemas/Network" } } } } }
  /v1/station/occupancy:
    get:
      operationId: occupancy
      summary: Read how many people this station has inside
      responses:
        <<: *readFailures
        "404": { $ref: "#/components/responses/Refused" }
        "200": &headcount
          description: The count that the station reports.
          content: { application/json: { schema: { $ref: "#/components/schemas/Headcount" } } }
    put:
      operationId: setOccupancy
      summary: Say how many people this station has inside
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Headcount" } } } }
      responses:
        <<: *writeFailures
        "200": *headcount
  /v1/threads:
    get:
      operationId: threads
      summary: List the threads between the desks and their stations and crews
      parameters:
        - &talker { name: device, in: query, description: "That of a sheet's crew. Every other role speaks for the node.", schema: { type: string, maxLength: 64 } }
      responses:
        <<: *readFailures
        "200":
          description: All of them at a desk, first the believed ones with something unread. Elsewhere, the reader's own. Each has only its latest 3 unread lines.
          content: { application/json: { schema: { type: object, required: [threads], properties: { threads: { type: array, items: { $ref: "#/components/schemas/Thread" } } } } } }
  /v1/threads/{id}:
    parameters:
      - &threadID { name: id, in: path, required: true, description: "The thread of a station or a crew, or own.", schema: { type: string } }
    get:
      operationId: thread
      summary: Read a thread. That gives no receipt.
      parameters:
        - *talker
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 50 } }
      responses:
        <<: *readFailures
        "404": { $ref: "#/components/responses/Refused" }
        "200":
          description: Its lines are the latest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/Thread" } } }
    post:
      operationId: say
      summary: Add a line to a thread
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text]
              properties:
                text: { type: string, description: "At most 600 bytes." }
                open: { type: boolean, description: "Do not seal it. Only such a line crosses an amateur band." }
                device: { type: string, maxLength: 64 }
      responses:
        <<: *writeFailures
        "201":
          description: Saved.
          content: { application/json: { schema: { type: object, required: [id, thread], properties: { id: { type: string }, thread: { type: string } } } } }
  /v1/threads/{id}/read:
    post:
      operationId: markRead
      summary: Tell the other side that a person has seen some lines
      parameters:
        - *threadID
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, additionalProperties: false, required: [lines], properties: { lines: { type: array, items: { type: string } }, device: { type: string, maxLength: 64 } } }
      responses:
        <<: *writeFailures
        "200":
          description: Saved. A repeat sends nothing.
          content: { application/json: { schema: { type: object } } }
  /v1/log:
    get:
      operationId: log
      summary: Print the node's threads as an ICS 309 communications log
      parameters:
        - { name: format, in: query, schema: { type: string, enum: [html, text, json], default: html } }
        - { name: since, in: query, schema: { type: string, format: date-time } }
        - { name: until, in: query, schema: { type: string, format: date-time } }
        - { name: incident, in: query, description: "For the form's first box.", schema: { type: string } }
        - { name: operator, in: query, description: "For its fourth and sixth.", schema: { type: string } }
      responses:
        <<: *readFailures
        "200":
          description: The latest 10,000 lines of the period, the earliest first.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Log" } }
            text/html: { schema: { type: string } }
            text/plain: { schema: { type: string } }
  /v1/stations/{id}:
    delete:
      operationId: forgetStation
      summary: Take a station off every node's list until it speaks again, as a trusted key
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        <<: *writeFailures
        "200":
          description: Saved.
          content: { application/json: { schema: { type: object } } }
  /v1/crews:
    get:
      operationId: crews
      summary: Read the crews that have signed on
      responses:
        <<: *readFailures
        "200":
          description: By name.
          content: { application/json: { schema: { type: object, required: [crews], properties: { crews: { type: array, items: { $ref: "#/components/schemas/Crew" } } } } } }
    post:
      operationId: signOn
      summary: Sign a crew on or off
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SignOn" } } } }
      responses:
        <<: *writeFailures
        "200":
          description: A repeat is sent on only after 10 minutes, or after 3 if it has moved by 100 m.
          content: { application/json: { schema: { $ref: "#/components/schemas/Crew" } } }
  /v1/crews/{id}:
    delete:
      operationId: forgetCrew
      summary: Take a crew with no job off every node's list until it speaks again, as a trusted key
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        <<: *writeFailures
        "200":
          description: Saved.
          content: { application/json: { schema: { type: object } } }
  /v1/enrolment:
    get:
      operationId: enrolment
      summary: Read the code by which a desk enrols this node, and its role
      responses:
        <<: *readFailures
        "200":
          description: It is a neighbour until its grant has reached it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Member" } } }
  /v1/roster:
    get:
      operationId: roster
      summary: Read who is enrolled, and who is revoked
      responses:
        <<: *readFailures
        "200":
          description: By name, with the revoked last.
          content: { application/json: { schema: { type: object, required: [members], properties: { members: { type: array, items: { $ref: "#/components/schemas/Member" } } } } } }
    post:
      operationId: enrol
      summary: Enrol another node, as a trusted key or as a station that may. No sheet's token can
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [code, name]
              properties:
                code: { type: string, description: "As it was scanned or typed." }
                name: { type: string, maxLength: 40 }
                role: { type: string, enum: [crew, volunteer, station], description: "The default is crew. A station enrols only volunteers." }
                enrols: { type: boolean, description: "Let a station enrol volunteers." }
                again: { type: boolean, description: "Undo a revocation. All that the node has said since then counts too." }
      responses:
        <<: *writeFailures
        "200":
          description: Saved. A repeat sends nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Member" } } }
  /v1/roster/{code}/revoke:
    post:
      operationId: revoke
      summary: Stop believing a node, and everyone that it has vouched for
      parameters:
        - { name: code, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                doubt: { type: boolean, description: "Its reports of rescues, and its guests' ends, are not to stand either." }
      responses:
        <<: *writeFailures
        "200":
          description: Saved, and its open jobs are waiting again. A repeat sends nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Member" } } }
  /v1/jobs:
    get:
      operationId: jobs
      summary: Read the calls that a crew was given, or is going to
      parameters:
        - { name: device, in: query, description: "That with which it signed on.", schema: { type: string } }
      responses:
        <<: *readFailures
        "200":
          description: Up to 50, and first those that await its answer.
          content: { application/json: { schema: { $ref: "#/components/schemas/Jobs" } } }
  /v1/safe:
    get:
      operationId: people
      summary: Find who has checked in as safe
      parameters:
        - { name: name, in: query, description: "Each word must begin a different word of the name, ignoring case and accents. A telephone number may add or leave out the code of its country or its area.", schema: { type: string } }
      responses:
        <<: *readFailures
        "200":
          description: Up to 50, the latest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/People" } } }
    post:
      operationId: checkIn
      summary: Check somebody in as safe
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CheckIn" } } } }
      responses:
        <<: *writeFailures
        "201":
          description: Saved, as a status.
          content: { application/json: { schema: { type: object, required: [id], properties: { id: { $ref: "#/components/schemas/ID" } } } } }
  /v1/safe/{id}/withdraw:
    post:
      operationId: withdrawCheckIn
      summary: Take a check-in back, as the phone that sent it or as a trusted key
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      requestBody: { required: true, content: { application/json: { schema: { type: object, properties: { device: { type: string } } } } } }
      responses:
        <<: *writeFailures
        "200":
          description: Saved.
          content: { application/json: { schema: { type: object } } }
  /v1/notices/update:
    post:
      operationId: updateNotice
      summary: Replace the text of a notice of the node's office
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Order" } } } }
      responses:
        <<: *writeFailures
        "200":
          description: It keeps the priority and the outlines that are left out, and the end unless that has passed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Notice" } } }
  /v1/notices/parts:
    post:
      operationId: sendParts
      summary: Save all the messages of a long notice that a program has cut up itself
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [bodies]
              properties:
                bodies: { type: array, minItems: 2, maxItems: 32, items: { type: string }, description: "Every part in order, in base64." }
      responses:
        <<: *writeFailures
        "200":
          description: All are saved. If the node stops or its disk fails after the first, it sends the rest later. A repeat adds nothing.
          content: { application/json: { schema: { type: object } } }
  /v1/notices/withdraw:
    post:
      operationId: withdrawNotice
      summary: Withdraw a notice of the node's office
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Order" } } } }
      responses:
        <<: *writeFailures
        "200":
          description: The text is its reason.
          content: { application/json: { schema: { $ref: "#/components/schemas/Notice" } } }
  /v1/notices:
    post:
      operationId: sendNotice
      summary: Send a notice, as a trusted key
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Order" } } } }
      responses:
        <<: *writeFailures
        "200":
          description: A repeat sends nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Notice" } } }
    get:
      operationId: notices
      summary: Read the notices of the keys that the node trusts
      parameters:
        - name: topics
          in: query
          description: >-
            A list with commas. It asks for all that is known on these topics and those that add a dot and more to one: replaced
            notices too, and withdrawals whose notice the node does not have.
          schema: { type: string }
        - name: only
          in: query
          description: Asks for the notices that a later alert has ended, and whose withdrawal no desk has sent yet.
          schema: { type: string, enum: [implied] }
      responses:
        "200":
          description: Up to 1,000. Those in force come first, by priority and then the latest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [notices]
                properties:
                  notices:
                    type: array
                    items: { $ref: "#/components/schemas/Notice" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/exercise:
    get:
      operationId: previewExercise
      summary: Preview the end of an exercise
      parameters:
        - name: search
          in: query
          description: Only calls that have all of these words.
          schema: { type: string }
        - name: except
          in: query
          description: The ids of calls to leave open, with commas between them.
          schema: { type: string }
        - name: unmarked
          in: query
          description: Also the calls that are not marked as practice.
          schema: { type: boolean, default: false }
        - name: all
          in: query
          description: List every call, and not only 20.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: What ending it now would close. Nothing was sent.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [unmarked, open, latest, seen, undoable]
                properties:
                  open: { type: integer, description: How many calls. }
                  latest: { type: array, description: "Those whose callers spoke last, without replies. A note that is her last word comes first in updates.", items: { $ref: "#/components/schemas/Call" } }
                  seen: { type: string, description: For /v1/exercise/end. }
                  undoable: { type: integer, description: How many calls /v1/exercise/undo would open again. }
                  unmarked: { type: boolean, description: They are not only the calls marked as practice. }
                  exercise: { $ref: "#/components/schemas/Exercise" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/exercise/start:
    post:
      operationId: startExercise
      summary: Declare an exercise, as a trusted key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                text: { type: string, description: More words for its notice. }
                until_s: { type: integer, format: int64, description: "Its end in Unix seconds, which is in 4 hours by default." }
      responses:
        "200":
          description: Its notice is saved.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Exercise" }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409": { $ref: "#/components/responses/Refused" }
        "413": { $ref: "#/components/responses/TooLong" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507": { $ref: "#/components/responses/DiskFull" }
  /v1/exercise/end:
    post:
      operationId: endExercise
      summary: Close the calls of a preview, as a trusted key
      description: >
        A call that came after the preview, or had news from its caller, stays open. After a failure, the same request does the rest.
        Unless there is a search, it also withdraws the office's exercise.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [seen]
              properties:
                seen: { type: string, description: That of the preview. }
                search: { type: string, description: As for the preview. }
                unmarked: { type: boolean, description: As for the preview. }
                except: { type: array, description: As for the preview., items: { $ref: "#/components/schemas/ID" } }
                note: &note { type: string, description: Up to 200 bytes for each caller. }
      responses: &ended
        "200":
          description: A message for each call is saved.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [calls]
                properties: { calls: { type: integer } }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409":
          description: >
            Nothing was sent. not_trusted: the node does not trust its own key. not_seen: the preview is from
            another history, or from other trusted keys.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Problem" }
        "413": { $ref: "#/components/responses/TooLong" }
        "500": { $ref: "#/components/responses/Failed" }
        "503": { $ref: "#/components/responses/Unavailable" }
        "507":
          description: The disk is full. Some of the messages may be saved.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Problem" }
  /v1/exercise/undo:
    post:
      operationId: undoExercise
      summary: Open again the calls of the latest ending by any key of the node's office
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: { note: *note }
      responses: *ended
  /v1/notices/answers:
    post:
      operationId: answerQuestion
      summary: End or keep a notice of the node's office that has a question
      requestBody:
        required: true
        content: &verdict
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [topic, question, answer]
              properties:
                topic: { type: string }
                question: { type: string, description: The id of the notice's question. }
                answer: { type: string, enum: [end, keep] }
      responses:
        "200": { description: The answer is saved., content: *verdict }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
        "409":
          description: "`not_seen`: the question has been answered, or has changed. Look again."
          content: { application/json: { schema: { $ref: "#/components/schemas/Problem" } } }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/trust:
    get:
      operationId: trust
      summary: List the keys that the node trusts
      description: The list cannot be changed through the API.
      responses:
        "200":
          description: Each key's name, by its 64 hex digits.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [keys]
                properties:
                  keys: { type: object, additionalProperties: { type: string } }
        "400": { $ref: "#/components/responses/Malformed" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
  /v1/status:
    get:
      operationId: status
      summary: Describe the node
      responses:
        "200":
          description: A snapshot.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
  /metrics:
    get:
      operationId: metrics
      summary: The node's figures, for Prometheus
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain:
              schema: { type: string }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
  /openapi.yaml:
    get:
      operationId: openapi
      summary: This description
      responses:
        "200":
          description: OpenAPI 3.0.
          content:
            application/yaml:
              schema: { type: object }
        "401": { $ref: "#/components/responses/BadToken" }
        "403": { $ref: "#/components/responses/Foreign" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A retry of the same request with the same key is the same message, across restarts too.
      schema: { type: string, minLength: 1, maxLength: 255 }
    Wait:
      name: wait
      in: query
      description: Seconds to wait for a message, if there is none yet.
      schema: { type: number, minimum: 0, maximum: 60, default: 0 }
  responses:
    Malformed:
      description: The request is wrong, and changed nothing.
      content: &problem
        application/json:
          schema: { $ref: "#/components/schemas/Problem" }
    BadToken:
      description: The token is missing or wrong.
      content: *problem
    Foreign:
      description: The request comes from another web site, names a foreign Host, or is not for its role.
      content: *problem
    Conflict:
      description: >
        inbox_busy: another request is at the inbox. unknown_receipt: the node's disk is an old copy,
        wiped or damaged, so call /v1/inbox/resume.
      content: *problem
    Refused:
      description: >
        Nothing was saved. not_found: the node lacks the call. not_yours: only its caller may say that. call_ended: it has
        ended. not_closed: this office has not closed it. too_fast: a resident or a crew has sent more than its ration.
        not_trusted: the node does not trust its own key. exercise_running: this office has one running.
        ambiguous: several calls have that code. notice_stands: update it instead. not_seen: the notice has changed.
        revoked: the crew or the node has been revoked. cannot_seal: the other side's key has not come, so a line can only go open.
      content: *problem
    TooLong:
      description: The body is too long, and nothing was saved.
      content: *problem
    Failed:
      description: The disk failed. Retry a send with the same Idempotency-Key.
      content: *problem
    Unavailable:
      description: The node is stopping, too many requests are following history, or the disk cannot read part of it just now.
      content: *problem
    DiskFull:
      description: The disk is full, and nothing was saved. Status is refused before SOS is.
      content: *problem
  schemas:
    ID: { type: string, pattern: "^[0-9a-f]{32}$" }
    Identity: { type: string, pattern: "^[0-9a-f]{64}$", description: A node's Ed25519 public key. }
    Kind: { type: string, enum: [sos, status] }
    Cursor: { type: string, pattern: "^[0-9]+$", description: "A place in one history, which the node checks. For a call, only its cursor is checked, and not its next. A later place has a greater number, below 2^63." }
    Receipt: { type: string, pattern: "^([0-9a-f]{32})?$", description: Empty before the first hand-over. }
    Draft:
      description: Give text or base64, not both.
      type: object
      additionalProperties: false
      required: [kind]
      properties:
        kind: { $ref: "#/components/schemas/Kind" }
        text: { type: string, minLength: 1 }
        base64: { type: string, format: byte }
        name: { type: string, maxLength: 40, description: "Who speaks. The node puts it in a trailer after the text." }
        device: { type: string, maxLength: 64, description: "Which of the node's phones speaks. It goes there too." }
      example: { kind: sos, text: Two on the roof at Mill Lane }
    Message:
      description: It has text if its body is valid UTF-8, and base64 otherwise.
      type: object
      additionalProperties: false
      required: [id, kind, origin, sent]
      properties: &message
        id: { $ref: "#/components/schemas/ID" }
        kind: { $ref: "#/components/schemas/Kind" }
        origin: { $ref: "#/components/schemas/Identity" }
        sent: { type: string, format: date-time, description: "By the origin's clock, which may be years wrong." }
        text: { type: string }
        base64: { type: string, format: byte }
    Entry:
      description: A Message, with the cursors just before and after it.
      type: object
      additionalProperties: false
      required: [id, kind, origin, sent, at, next]
      properties:
        <<: *message
        at: { $ref: "#/components/schemas/Cursor" }
        next: { $ref: "#/components/schemas/Cursor" }
        arrived: { type: string, format: date-time, description: "By this node's clock. A message that version 1 stored has none, and nor has an own one that a restore or a crash has moved." }
        late: { type: boolean, description: "It came by catch-up, and not as it was sent." }
        given_up: { type: integer, description: "Messages just before it that the node has given up. Absent when reading backwards." }
    State:
      description: The caller cancels or resolves a call, and a trusted key closes one. It is open while some plea was seen by no end.
      type: string
      enum: [open, cancelled, resolved, closed]
    Post:
      description: One message about a call or a notice.
      type: object
      additionalProperties: false
      required: [id, sent, sender, text]
      properties: &post
        id: { $ref: "#/components/schemas/ID" }
        sent: { type: string, format: date-time, description: "By the sender's clock, which may be years wrong." }
        sender: { type: string, description: The fingerprint of its key. }
        verified: { type: string, description: The name under which this node trusts that key. }
        name_unverified: { type: string, description: Whatever the sender typed. }
        act: { type: string, enum: [update, cancel, on_my_way, resolved, close, withdraw, note, notice] }
        text: { type: string }
        people: { type: integer }
        at_time: { type: string, format: date-time, description: "When the position was taken, by the sender's clock. A call with a position always has it." }
        within_m: { type: integer, description: How coarse the position is. }
        moved: { type: boolean, description: "The caller has left her last position, and says only in words where she is." }
        place: { type: string, description: The position in words. }
        uncounted: { type: boolean, description: The update takes back the number of people. }
        danger: { type: string, enum: [life, normal, low], description: "In a call, the one that counts now, unless that is normal." }
        at: &position
          type: object
          additionalProperties: false
          required: [lat, lon]
          properties: { lat: { type: number }, lon: { type: number } }
    Call:
      description: A call's first message, with the latest name, people and position that its caller gave.
      type: object
      additionalProperties: false
      required: [id, sent, sender, text, state, on_the_way, said_resolved, next]
      properties: &call
        <<: *post
        code: { type: string, description: "To say over a radio. It is longer while two open calls share one." }
        grid: { type: string, description: "Its position in the US National Grid." }
        danger_by: { type: string, description: "The office, if the danger is a desk's word." }
        said_danger: { type: string, enum: [life], description: "The caller's own word." }
        assignments: { type: array, items: { $ref: "#/components/schemas/Assignment" } }
        joined_to: { $ref: "#/components/schemas/ID", description: "The call of which a desk says that this is a duplicate." }
        state: { $ref: "#/components/schemas/State" }
        closed_by: { type: string, description: The name of the trusted key that closed it. }
        reopened: { type: boolean, description: "It is open, and a trusted key had closed it. Claims from before that do not count." }
        for_other: { type: boolean, description: It was made for someone other than its sender. }
        position_stale: { type: boolean, description: "She has written since she gave her position, and may have told of a move." }
        was_at: *position
        first_place: { type: string, description: "The place with which `text` ends, if she has left it since." }
        lapsed: { type: integer, description: "How many helpers have said nothing for an hour, and no longer count." }
        on_the_way: { type: integer }
        said_resolved: { type: integer, description: "How many others claim that it is resolved, which closes nothing." }
        updates:
          description: The caller's latest news, latest first. Her `note` is here as well as in `replies` while it is her latest plea.
          type: array
          items: { $ref: "#/components/schemas/Post" }
        replies:
          description: Up to 50. First the one that closed the call, and then the latest first.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, sent, sender, act, text, seq]
            properties:
              <<: *post
              seq: { type: integer, format: int64, description: Its sender's next word on the call must have a higher one. }
              by_caller: { type: boolean }
              outdated: { type: boolean, description: "Its sender has since said something else, the caller still needs help, the call has reopened, or it has lapsed." }
              lapsed: { type: boolean, description: It is a claim that is over an hour old. }
              unconfirmed: { type: boolean, description: "It is an on_my_way that did not know of a close, a recall, or its sender's turning back." }
              reopen: { type: boolean, description: It is a withdraw that takes back its office's close. }
              role: &role
                type: string
                enum: [desk, crew, station, volunteer, sheet, neighbour, revoked]
                description: What its word is worth. A node that trusts no key gives no roles, and believes everyone.
              enrolled_as: &enrolledAs { type: string, description: "The name in its grant." }
              vouched_by: &vouchedBy { type: string, description: "The office or the station that answers for it." }
              unheeded: { type: boolean, description: "It is a claim that keeps the call from nobody, since the node does not believe its sender." }
        partial: { type: boolean, description: "Some messages about it may be missing, so it may have moved, been answered or ended." }
        checking: { type: boolean, description: "It seems free, but may have been taken or ended while the node was away. Ask again in some seconds. The feed never says so." }
        trail: { type: array, items: { type: object }, description: "Only with whole, and for the export alone." }
        first_missing: { type: boolean, description: "Only with whole. An update stands in for the message that made it." }
        first_sent: { type: string, format: date-time, description: "When that message was sent, if an update says." }
        more_updates: { type: integer, description: How many earlier updates are left out. }
        more_replies: { type: integer, description: How many are left out. }
        next_seq: { type: integer, format: int64, description: The least seq for what this node says next about the call. }
        heard: { type: integer, description: "It grows with each different thing that its caller has said. A close that repeats it does not stand against more." }
        version: { type: string, description: "For an act to repeat, so that it answers only what its sender had seen." }
        sealed:
          type: string
          enum: [read, closed, missing]
          description: What the reader has of its sealed parts. A text has the line [sealed] in the place of words that cannot be read.
        neighbours: { type: integer, description: "How many say that they are on the way, and are not believed." }
        unconfirmed: { type: integer, description: How many helpers may no longer be on the way. }
        taken_until: { type: string, format: date-time, description: When the last claim on an open call lapses. }
        asked_again: { type: boolean, description: "It is open, and its caller had ended it." }
        missing: { type: integer, description: How many of her updates are known not to have arrived. }
        exercise: { type: string, description: "The id of its exercise, if it is practice." }
        via: { type: string, description: "The name that her shelter gives itself, which nobody has checked." }
        continues: { $ref: "#/components/schemas/ID" }
        rivals:
          description: Other values that she gave from a restored phone, with one detail in each. Any may be the later.
          type: array
          items:
            type: object
            additionalProperties: false
            properties: { at: *position, place: { type: string }, moved: { type: boolean }, people: { type: integer }, name_unverified: { type: string } }
        cursor: { type: string, description: "Asks the feed or the export for what changed after this. Unlike next, it always shows a restore or other trusted keys." }
        next: { $ref: "#/components/schemas/Cursor" }
    Exercise:
      type: object
      additionalProperties: false
      required: [id, text, by, until]
      properties:
        id: { type: string }
        text: { type: string }
        by: { type: string, description: The name under which its key is trusted. }
        until: { type: string, format: date-time }
    Notice:
      description: The latest that the keys trusted under one name have announced on one topic, with the text of all its parts.
      type: object
      additionalProperties: false
      required: [id, sent, sender, verified, text, topic, seq]
      properties: &notice
        <<: *post
        outlines: &outlines { type: array, items: { type: array, items: *position }, description: "Rings for a map, which may be simplified by up to a kilometre." }
        topic: { type: string }
        seq: { type: integer, format: int64, description: The next edition or withdrawal must have a higher one. }
        until: { type: string, format: date-time }
        priority: { type: integer, description: "1 is high and -1 is low. Without it, it is normal." }
        updated: { type: boolean, description: "It replaces an earlier edition, or other notices." }
        replaced_by: { type: string, description: The topic that has taken its place. }
        source: { type: string, description: What a desk remembers of the CAP alert that it came from. }
        missing_parts: { type: integer, description: Parts that have not arrived. An ellipsis stands for each. }
        earlier_text: { type: string, description: "While parts are missing, the text of the edition before." }
        partial: { type: boolean, description: "It is older than the history that a full node keeps whole, so it may have been replaced or withdrawn." }
        withdrawal: { $ref: "#/components/schemas/Post" }
        hearsay: { type: string, description: "For an implied end, the other keys on whose alerts it rests, as this node's withdrawal would name them." }
        implied: { type: boolean, description: "A later alert has ended it, and stands in for a withdrawal that no desk has sent yet." }
        end_unsure: { type: boolean, description: "It has expired by the node's clock, but stands if its desk's clock is slow, which the node has yet to hear." }
        stray: { type: boolean, description: It cancels alerts of which the node has none. }
        beside:
          type: array
          description: What else its issuer has said that may bear on it, the latest first. Show these wherever the notice is shown.
          items: { $ref: "#/components/schemas/Word" }
        question:
          type: object
          description: The desk has yet to say whether these words end the notice.
          additionalProperties: false
          required: [id, words]
          properties:
            id: { type: string }
            words: { type: array, items: { $ref: "#/components/schemas/Word" } }
    Word:
      description: Another notice, as it bears on one that is in force.
      type: object
      additionalProperties: false
      required: [id, sent, sender, text, topic, why]
      properties:
        <<: *post
        topic: { type: string }
        why:
          type: string
          enum: [part, elsewhere, unclear, unordered, untied]
          description: >-
            It repeats some of the notice's places; it repeats only other places; it ends the notice in a place that it
            words otherwise; it does not refer to the notice; or it follows an alert that the node lacks.
        cancels: { type: boolean, description: "It is a cancellation, whose text says of what and where." }
        reason: { type: string, description: What a cancellation says. }
        older: { type: boolean, description: "It is unordered, and its issuer dated it before the notice." }
    Stage: { type: string, enum: [waiting, assigned, taken, overdue, ended], description: Overdue includes an assignment that was declined. }
    Job: { type: string, enum: [waiting, accepted, done, declined, overdue, recalled, ended] }
    Assignment:
      type: object
      additionalProperties: false
      required: [crew, name, by, state]
      properties:
        crew: { type: string }
        name: { type: string }
        by: { type: string, description: "The desk's office." }
        text: { type: string }
        state: { $ref: "#/components/schemas/Job" }
        due: { type: string, format: date-time, description: "When the crew's next word is due, or was." }
    Group:
      description: A call with what other messages than its own say of it. A duplicate has the main call that it is under.
      type: object
      additionalProperties: false
      required: [id, sent, sender, text, state, code]
      properties: &group
        <<: *call
        duplicates: { type: array, items: { $ref: "#/components/schemas/Call" }, description: "The calls that are joined into it. Its version covers them." }
        main: { $ref: "#/components/schemas/Call" }
        reached: { type: string, description: "The office whose desk has said that it has the call." }
        reached_latest: { type: boolean, description: "It has her latest update too." }
    Case:
      description: Its danger, wait and stage take in its duplicates.
      type: object
      additionalProperties: false
      required: [id, sent, sender, text, state, code, stage, wait_s]
      properties:
        <<: *group
        stage: { $ref: "#/components/schemas/Stage" }
        wait_s: { type: integer, description: "Until now, or until it ended." }
        wait_unsure: { type: boolean, description: "The call came in a catch-up, so its sender's clock dates it." }
        flood:
          description: It is one of many waiting calls from senders that nobody has enrolled. The counts are of those that the query picks.
          type: object
          additionalProperties: false
          required: [id, kind, calls, people]
          properties:
            id: { type: string }
            kind: { type: string, enum: [sender, burst, catch_up] }
            calls: { type: integer }
            life: { type: integer }
            people: { type: integer }
            set_aside: { type: string, description: "For the parameter `aside`. Absent if these calls have been set aside." }
        directions:
          description: Only in a report. What desks did to the call and its duplicates, the earliest first, whether or not it still stands.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [sent, by, code, act]
            properties:
              sent: { type: string, format: date-time }
              by: { type: string }
              code: { type: string }
              act: { type: string, enum: [triage, assign, unassign, join, split] }
              to: { type: string, description: "The crew's name, the danger, or the other call's code." }
              text: { type: string }
    Counts:
      description: Of all calls, whatever the query. A call and its duplicates are one.
      type: object
      additionalProperties: false
      required: [open, life, practice, people, waiting, assigned, taken, overdue, ended]
      properties:
        open: { type: integer }
        life: { type: integer, description: Open calls with a life in danger. Practice is left out. }
        practice: { type: integer }
        people: { type: integer, description: "In the open calls that are not practice, with one for each that does not say." }
        waiting: { type: integer }
        assigned: { type: integer }
        taken: { type: integer }
        overdue: { type: integer }
        ended: { type: integer }
    Gateway:
      description: "The node's gateway to other meshes, if it has one."
      type: object
      additionalProperties: false
      properties:
        modem: { type: string }
        fault: { type: string, description: "Why it carries nothing for now." }
        amateur: { type: boolean }
        heard:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              name: { type: string, description: "A call sign or a device's name, which nobody has checked." }
              quality: { type: number, description: "The share of packets that get through." }
              quiet_s: { type: integer }
        load: { type: number, description: "The share of the last ten minutes for which the channel was in use." }
        sending: { type: number, description: "The share for which this modem was sending." }
        duty: { type: number, description: "The most that sending may be." }
        held: { type: integer, description: "Messages that it carries." }
        ended: { type: integer, description: "Calls that have ended, whose messages go last." }
        waiting: { type: integer, description: "Packets' worth of them that some neighbour lacks. During a fault, at least what has come since counts too." }
        wait_s: { type: integer, description: "About how long those will take." }
        lacking: { type: integer, description: "Packets' worth that a neighbour has and it lacks." }
        spare_waiting: { type: integer, description: "Receipts and signs of life that wait for room, and 1 for any check-ins." }
        packets_sent: { type: integer }
        packets_heard: { type: integer }
        taken: { type: integer, description: "Messages taken off the channel." }
        handheld_texts: { type: integer, description: "Texts that made or updated a call." }
        modem_faults: { type: integer }

    Desk:
      type: object
      additionalProperties: false
      required: [now, links, counts, total, calls, newest, stations, crews, orders]
      properties:
        now: { type: string, format: date-time }
        office: { type: string, description: "The name under which the node trusts its own key." }
        station: { $ref: "#/components/schemas/Setting" }
        gateway: { $ref: "#/components/schemas/Gateway" }
        links: { type: integer }
        catching_up: { type: boolean }
        reading: { type: boolean, description: "The calls are still growing from history. Until then there are no stations or orders, and a crew may lack jobs." }
        messages: { type: integer, description: "How many the node holds." }
        unread: { type: integer, description: "About how many of those the list has yet to take in." }
        missing: { type: integer, description: "About how many more the neighbours have yet to give." }
        cut: { type: boolean, description: "Older calls are left out." }
        counts: { $ref: "#/components/schemas/Counts" }
        total: { type: integer, description: "On all pages." }
        calls: { type: array, items: { $ref: "#/components/schemas/Case" } }
        newest: { type: string, description: "A number that grows with each new plea on an open call." }
        newest_call: { $ref: "#/components/schemas/ID" }
        stations: { type: array, items: { $ref: "#/components/schemas/Station" } }
        crews: { type: array, items: { $ref: "#/components/schemas/Crew" } }
        orders: { type: array, items: { $ref: "#/components/schemas/Receipts" } }
        network: { $ref: "#/components/schemas/Network" }
        ground:
          type: array
          description: Up to 1,000 squares, a hundredth of a degree wide, from which a station, a crew or a caller's own phone has been heard in the last 3 days.
          items: { type: object, additionalProperties: false, required: [at, quiet_s], properties: { at: *position, quiet_s: { type: integer } } }
        threads: { type: array, items: { $ref: "#/components/schemas/Thread" } }
        log: { $ref: "#/components/schemas/Log" }
        returned:
          type: array
          description: Up to 100 calls that wait again, since their crews were revoked.
          items: { type: object, properties: { call: { $ref: "#/components/schemas/ID" }, code: { type: string }, from: { type: string } } }
        over_ration:
          type: array
          description: Volunteers who have taken over 3 open calls unasked, and nodes whose sheet's crews have taken over 20.
          items: { $ref: "#/components/schemas/Member" }
        node: { type: string, description: "In a report, the node's fingerprint." }
        ended: { type: array, items: { $ref: "#/components/schemas/Case" }, description: "Only in a report." }
        sos_kept_since: { type: string, format: date-time, description: "In a report, about how far back the node has every call, if not to the start." }
    Receipts:
      type: object
      additionalProperties: false
      required: [topic, text, held, lacking]
      properties:
        <<: *notice
        cut: { type: boolean, description: "The text is cut short." }
        held: { type: integer, description: "How many stations have said that they hold it." }
        lacking: { type: array, items: { type: string }, description: "The ids of up to 100 of the others." }
    Pin:
      type: object
      additionalProperties: false
      required: [id, code, at, stage]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        code: { type: string }
        at: *position
        moved: { type: boolean, description: "She has left there." }
        danger: { type: string, enum: [life, low] }
        stage: { $ref: "#/components/schemas/Stage" }
        practice: { type: boolean }
    Pins:
      type: object
      additionalProperties: false
      required: [total, pins]
      properties:
        total: { type: integer }
        pins: { type: array, items: { $ref: "#/components/schemas/Pin" } }
    Place:
      type: object
      additionalProperties: false
      required: [at]
      properties:
        at: *position
        grid: { type: string }
        within_m: { type: integer, description: "How far the square that was given reaches from its middle." }
    Setting:
      type: object
      additionalProperties: false
      required: [name, kind]
      properties: &setting
        name: { type: string }
        kind: { type: string, enum: [desk, shelter, boat, other] }
        place: { type: string }
        at: *position
    Lack:
      type: object
      additionalProperties: false
      required: [topic, office, text, for_s]
      properties:
        topic: { type: string }
        office: { type: string }
        text: { type: string, description: "Its start." }
        withdrawn: { type: boolean, description: "What the station lacks is the withdrawal." }
        for_s: { type: integer }
    Station:
      description: Nobody has checked what it says of itself.
      type: object
      additionalProperties: false
      required: [id, name, kind, heard, quiet_s, lacks]
      properties:
        <<: *setting
        id: { type: string, description: "The fingerprint of its key." }
        grid: { type: string }
        verified: { type: string, description: "The name under which that key is trusted." }
        own: { type: boolean }
        heard: { type: string, format: date-time }
        quiet_s: { type: integer }
        silent: { type: boolean, description: "It has missed two words." }
        lacks: { type: array, items: { $ref: "#/components/schemas/Lack" }, description: "Up to 10 orders that it has not said it holds." }
        more_lacks: { type: integer }
        alarm: { type: boolean, description: "It is silent, or has lacked an order for 3 minutes." }
        role: *role
        enrolled_as: *enrolledAs
        vouched_by: *vouchedBy
        thread: { type: string, description: "A desk has none." }
        power: { type: string, enum: [mains, battery], description: "A machine that knows of no battery says mains." }
        battery: { type: integer, description: "In percent." }
        battery_low: { type: boolean, description: "It is under 15%." }
        inside: { type: integer, description: "People." }
        counted_s: { type: integer, description: "How long ago those were counted." }
        others: { type: integer, description: "The nodes that it is linked to, and that are no stations." }
    Headcount:
      type: object
      additionalProperties: false
      properties:
        people: { type: integer, nullable: true, minimum: 0, maximum: 9999, description: "Null if nobody knows." }
        counted: { type: string, format: date-time, readOnly: true }
    Network:
      description: Who hears whom, by the stations' latest words. It names stations by their ids.
      type: object
      additionalProperties: false
      required: [links, cuts]
      properties:
        links: &links
          type: array
          items:
            type: object
            additionalProperties: false
            required: [from, to, way, state]
            properties:
              from: { type: string, description: "The nearer to this node, where that is known." }
              to: { type: string }
              way: { type: string, enum: [direct, thin, gateway] }
              state: { type: string, enum: [up, down, unknown] }
              sole_for: { type: array, items: { type: string }, description: "Up to 100 stations to which no other way is known." }
        cuts:
          type: array
          description: The parts that have not been heard since their last links went down, a minute or more ago.
          items:
            type: object
            additionalProperties: false
            required: [links, beyond, for_s]
            properties:
              links: *links
              beyond: { type: array, items: { type: string }, description: "The nearest first." }
              for_s: { type: integer }
              people: { type: integer, description: "Inside those stations." }
              others: { type: integer, description: "The other nodes that they heard." }
              crews: { type: array, items: { type: string }, description: "The names of those that have signed on at them." }
    ThreadLine:
      type: object
      additionalProperties: false
      required: [id, thread, from, to, text, sent, ago_s]
      properties:
        id: { type: string }
        thread: { type: string }
        from: { type: string }
        to: { type: string }
        from_desk: { type: boolean }
        doubted: { type: boolean, description: "The thread is that of a neighbour, or of one who has been revoked." }
        text: { type: string }
        open: { type: boolean, description: "Anyone can read it." }
        locked: { type: boolean, description: "This node cannot." }
        sent: { type: string, format: date-time }
        ago_s: { type: integer }
        received: { type: string, format: date-time, description: "When the other side's node had it." }
        read: { type: string, format: date-time, description: "When a person there did." }
    Thread:
      type: object
      additionalProperties: false
      required: [id, name, desk, lines]
      properties:
        id: { type: string }
        name: { type: string, description: "Nobody has checked it, unless it is that of its grant." }
        role: *role
        enrolled_as: *enrolledAs
        vouched_by: *vouchedBy
        desk: { type: string, description: "The offices at its other end." }
        unread: { type: integer, description: "The other side's lines that nobody on this side has read, of each sender's latest 200." }
        locked: { type: integer, description: "Further such lines, to which this node lacks the key." }
        unreceived: { type: integer, description: "This side's lines that have no receipt." }
        unseen: { type: integer, description: "Those that only a node has had." }
        last: { type: string, format: date-time }
        lines: { type: array, items: { $ref: "#/components/schemas/ThreadLine" } }
        more: { type: boolean, description: "There are earlier lines." }
        seals: { type: boolean, description: "A new line can be sealed. A list does not say." }
    Log:
      type: object
      additionalProperties: false
      required: [now, station, node, lines]
      properties:
        now: { type: string, format: date-time }
        station: { type: string }
        node: { type: string }
        since: { type: string, format: date-time }
        until: { type: string, format: date-time }
        lines: { type: array, items: { $ref: "#/components/schemas/ThreadLine" } }
        earlier: { type: integer, description: "Lines of the period that are left out." }
        partial: { type: boolean, description: "The node is catching up, or has given up messages of the period." }
    SignOn:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        device: { type: string }
        name: { type: string }
        at: *position
        "off": { type: boolean }
    CrewJob:
      type: object
      additionalProperties: false
      required: [call, code, state]
      properties:
        call: { $ref: "#/components/schemas/ID" }
        code: { type: string }
        state: { $ref: "#/components/schemas/Job" }
    Crew:
      type: object
      additionalProperties: false
      required: [id, name, state, heard, quiet_s, jobs]
      properties:
        id: { type: string }
        thread: { type: string }
        name: { type: string, description: "That of its grant, for a crew or a volunteer. Otherwise nobody has checked it." }
        role: *role
        enrolled_as: *enrolledAs
        vouched_by: *vouchedBy
        state: { type: string, enum: [overdue, "off", assigned, busy, free] }
        at: *position
        grid: { type: string }
        via: { type: string }
        heard: { type: string, format: date-time }
        quiet_s: { type: integer }
        jobs: { type: array, items: { $ref: "#/components/schemas/CrewJob" } }
        more_jobs: { type: integer }
        reading: { type: boolean, description: "Only in the answer to a sign-on. The node is still reading its history, so jobs may be missing." }
    Member:
      type: object
      additionalProperties: false
      required: [code]
      properties:
        code: { type: string, description: "20 characters in five groups. It is no secret." }
        role: *role
        enrolled_as: *enrolledAs
        vouched_by: *vouchedBy
        enrols: { type: boolean, description: "It is a station that may enrol volunteers." }
        taken: { type: integer, description: "The open calls that a volunteer, or the crews of a sheet, have taken with no assignment." }
        keyed: { type: integer, description: "The calls whose keys they have been given for that, in the last hour." }
        sealed_for: { type: array, items: { type: string }, description: "Only in a node's own. The offices to which its calls are sealed. With none, all is public." }
        seal_to: { type: string, description: "Their public keys, to give back with a call." }
        may_enrol: { type: array, items: *role, description: "Only in a node's own. The roles that it can give." }
    JobCall:
      type: object
      additionalProperties: false
      required: [id, sent, sender, text, state, code, job]
      properties:
        <<: *group
        job: { $ref: "#/components/schemas/Job" }
        job_text: { type: string, description: "The desk's words." }
    Jobs:
      type: object
      additionalProperties: false
      required: [calls]
      properties:
        crew: { $ref: "#/components/schemas/Crew" }
        calls: { type: array, items: { $ref: "#/components/schemas/JobCall" } }
    CheckIn:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        device: { type: string }
        name: { type: string }
        text: { type: string }
    Person:
      type: object
      additionalProperties: false
      required: [id, name_unverified, text, sent, ago_s]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        name_unverified: { type: string }
        text: { type: string }
        via: { type: string }
        sent: { type: string, format: date-time }
        ago_s: { type: integer }
        called_since: { type: boolean, description: "A later call, which its caller has not ended, is under this name or from the same phone. That may be this person, or another." }
    People:
      type: object
      additionalProperties: false
      required: [people]
      properties:
        people: { type: array, items: { $ref: "#/components/schemas/Person" } }
        more: { type: boolean }
        reading: { type: boolean, description: "Older history has yet to be searched, so ask again." }
    Order:
      type: object
      additionalProperties: false
      properties:
        topic: { type: string, description: "For a new notice, by default one made from the text and the outlines." }
        text: { type: string }
        until: { type: string, format: date-time }
        for_s: { type: integer, description: "In place of until." }
        forever: { type: boolean, description: "In place of either." }
        priority: { type: integer, description: "1 is high and -1 is low." }
        outlines: *outlines
        seq: { type: integer, description: "That of the notice as the user saw it. If it has changed, the answer is not_seen." }
    Status:
      type: object
      additionalProperties: false
      required: [version, identity, fingerprint, shared_key, addr, uptime_s, links, closed, max_links, alone, catching_up, missing,
        bits_per_s, mesh_full, throttled, cluster, root, hops, messages, end, disk_bytes, disk_limit, disk_full, disk_refusing, given_up, unavailable,
        damaged, other_version, rationed, beyond_thin_lines, counters, reasons]
      properties:
        version: { type: string }
        folder: { type: string, description: "Names the data folder and its copies. Unlike the identity, it outlives a new key." }
        identity: { $ref: "#/components/schemas/Identity" }
        earlier_identities:
          type: array
          description: The folder's first identity and those that it has left to copies of it, oldest first. Absent if it knows of none.
          items: { $ref: "#/components/schemas/Identity" }
        fingerprint: { type: string, description: "A short form of the identity, for people to compare." }
        shared_key: { type: boolean, description: A copy of the data folder has been heard sending with the same identity. }
        addr: { type: string, description: "The radio's address, or zeros with no radio." }
        radio_key: { type: string, description: What a meeting node lists to admit this one. Absent without --meet. }
        uptime_s: { type: number }
        links:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [peer, eager, parent, round_trip_s, age_s, queued, path, beyond]
            properties:
              peer: { type: string, description: The address of the neighbour's radio. }
              eager: { type: boolean, description: The link is part of the broadcast tree. }
              parent: { type: boolean, description: It leads toward the tree's root. }
              round_trip_s: { type: number }
              age_s: { type: number }
              queued: { type: integer, description: Messages waiting to go out. }
              path:
                type: string
                enum: [full, slow, thin, marked]
                description: A slow path carries every message, at its own rate. A thin one, and one that an operator has marked so, carry only SOS, and check-ins when there is room.
              bits_per_s: { type: integer, description: "The path's rate towards the neighbour, if it is far slower than the radio." }
              beyond: { type: integer, description: About how many nodes the tree reaches by this link. }
        closed:
          description: The last five links to end, oldest first.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [peer, cause, ago_s]
            properties:
              peer: { type: string }
              cause: { type: string, description: As under close in reasons. }
              ago_s: { type: number }
        max_links: { type: integer }
        alone: { type: boolean, description: "No link is up, so what is saved stays here for now." }
        catching_up: { type: boolean, description: "The node has not reconciled with a neighbour since it started, or knows that it is behind." }
        missing: { type: integer, description: About how many messages are still to come. }
        unavailable: { type: integer, description: "Those of them that a neighbour has named, and none has given yet." }
        bits_per_s: { type: integer, description: "The radio's rate: what it says at first, and then what the node has measured." }
        mesh_full: { type: boolean, description: Status is being refused with 429. }
        throttled: { type: boolean, description: "The node gets too little CPU for the traffic, so it takes SOS first." }
        other_version: { type: integer, description: "A version of the link protocol that a phone in range has used in the last minute, and that this node cannot link to; or 0." }
        rationed: { type: boolean, description: A slow line that all messages must pass sets how much status is saved. }
        beyond_thin_lines: { type: integer, description: "About how many nodes only thin lines lead to. SOS pass those, and so do check-ins when there is room." }
        cluster: { type: string, description: A label that the nodes of one mesh share. }
        root: { type: boolean }
        hops: { type: integer, description: Rough distance from the root. }
        messages: { type: integer, description: "Stored, as in history." }
        end: { $ref: "#/components/schemas/Cursor" }
        disk_bytes: { type: integer }
        disk_limit: { type: integer, description: "The lower of --max-bytes and what the file system allows, or 0 if neither says." }
        disk_full: { type: boolean, description: "The folder is near its limit, so the node does without some old history, or refuses." }
        disk_refusing: { type: boolean, description: "Status, at least, is being refused with 507." }
        given_up: { type: integer, description: "Messages that the node had and has given up, as far as it remembers." }
        kept_since: { type: string, format: date-time, description: "About how far back it has every message. One that is dated far ahead counts by its arrival. Absent while it has all that it knows of." }
        sos_kept_since: { type: string, format: date-time, description: The same for SOS. }
        trust_fault: { type: string, description: "What is wrong with the list of trusted keys. Only its sound lines count." }
        gateway: { $ref: "#/components/schemas/Gateway" }
        damaged: { type: integer, description: Corrupt records found. Their messages are fetched again. }
        reasons:
          description: "Why the node has acted since it started: counts by act (dial, close, pull, refusal), then by cause."
          type: object
          additionalProperties: { type: object, additionalProperties: { type: integer } }
        counters:
          description: Since the node started. /metrics explains each.
          type: object
          additionalProperties: false
          required: [saved, handed, received, duplicates, invalid, pulled, refused, dials, bytes_sent, bytes_received, syncs, failed_syncs]
          properties:
            saved: { type: integer }
            handed: { type: integer }
            received: { type: integer }
            duplicates: { type: integer }
            invalid: { type: integer }
            pulled: { type: integer }
            refused: { type: integer }
            dials: { type: integer }
            bytes_sent: { type: integer }
            bytes_received: { type: integer }
            syncs: { type: integer }
            failed_syncs: { type: integer }
    Problem:
      type: object
      additionalProperties: false
      required: [code, error]
      properties:
        code:
          type: string
          enum: [malformed, empty, bad_kind, bad_token, foreign_origin, foreign_host, forbidden, not_found, bad_method, not_trusted, not_seen,
            not_yours, call_ended, not_closed, exercise_running, ambiguous, notice_stands, revoked, cannot_seal,
            unknown_receipt, inbox_busy, too_long, mesh_full, too_fast, internal, closed, too_many_viewers, unreadable, disk_full]
        error: { type: string, description: "The cause, for people." }
        retry_after_s: { type: integer }
