package android.app;

import android.content.pm.ServiceInfo;
import android.os.Build;

public final class Service {
    public boolean mayLocate;
    public int types;

    /** Fault: from Android 14, a type whose permission is refused throws. */
    public void startForeground(int id, Notification notification, int given) {
        if (Build.VERSION.SDK_INT >= 34 && !mayLocate && (given & ServiceInfo.FOREGROUND_SERVICE_TYPE_LOCATION) != 0) {
            throw new SecurityException("location");
        }
        types = given;
    }
}
