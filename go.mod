module floodlight.example/floodlight

go 1.26
