package export

import _ "floodlight.example/floodlight/internal/support/seeded"
