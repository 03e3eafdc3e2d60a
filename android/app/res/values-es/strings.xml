<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="language">es</string>
  <string name="check">Versión preliminar · Toque para revisar o compartir</string>
  <string name="starting">Floodlight está arrancando…</string>
  <string name="dead">Floodlight se detuvo y está arrancando de nuevo. Mientras tanto no envía ni recibe nada. Si sigue así, reinicie el teléfono y pida ayuda por otro medio.</string>
  <string name="stopped">Android detuvo Floodlight, y no envía ni recibe nada. Toque para arrancarlo de nuevo.</string>
  <string name="tap">Toque aquí.</string>
  <string name="turn_off">Apagar Floodlight hasta que lo abra de nuevo</string>
  <string name="no_web_view">Floodlight no puede mostrar su página. En Ajustes, en Aplicaciones, active o actualice WebView del sistema Android.</string>
  <string name="state_channel">Floodlight está en marcha</string>
  <string name="news_channel">Respuestas y avisos oficiales</string>
</resources>
