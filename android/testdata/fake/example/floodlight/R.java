package example.floodlight;

final class R {
    enum string { check, starting, tap, turn_off, no_web_view, name, stopped, state_channel, news_channel }

    enum drawable { light }

    enum color { ground, raised, text, amber }
}
