package android.content;

import android.app.NotificationManager;

public class Context {
    public static final int MODE_PRIVATE = 0;

    public final NotificationManager notifications = new NotificationManager();

    public <T> T getSystemService(Class<T> type) { return type.cast(notifications); }
    public String getString(Enum<?> id) { return id.name(); }
    public SharedPreferences getSharedPreferences(String name, int mode) { return new SharedPreferences(name); }
}
