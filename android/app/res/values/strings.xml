<?xml version="1.0" encoding="utf-8"?>
<!-- Only what must be said while there is no node. The rest is in package say. -->
<resources>
  <string name="name" translatable="false">Floodlight</string>
  <string name="language">en</string>
  <string name="check">Preview · Tap to check this phone or share the app</string>
  <string name="starting">Floodlight is starting…</string>
  <string name="dead">Floodlight has stopped, and is starting again. Nothing is sent or received meanwhile. If this stays, restart the phone, and call for help another way.</string>
  <string name="stopped">Android has stopped Floodlight, so nothing is sent or received. Tap to start it again.</string>
  <string name="tap">Tap here.</string>
  <string name="turn_off">Turn Floodlight off until you open it again</string>
  <string name="no_web_view">Floodlight cannot show its page. In Settings, under Apps, turn on or update Android System WebView.</string>
  <string name="state_channel">Floodlight is running</string>
  <string name="news_channel">Answers and official notices</string>
</resources>
