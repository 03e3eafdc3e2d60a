package example.floodlight;

import android.app.Notification;
import android.app.Service;
import android.content.pm.ServiceInfo;
import android.os.Build;
import android.util.Log;

/** Makes the service one that Android keeps running, and that may find a position with the screen off. */
final class Foreground {
    private static final int ANDROID_12 = 31;
    private static final int DEVICE = ServiceInfo.FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE;
    private static final int LOCATING = DEVICE | ServiceInfo.FOREGROUND_SERVICE_TYPE_LOCATION;

    private Foreground() {
    }

    static void enter(Service service, int id, Notification state) {
        // Before Android 12, a scan counts as a use of location.
        if (Build.VERSION.SDK_INT < ANDROID_12) {
            service.startForeground(id, state, LOCATING);
            return;
        }
        service.startForeground(id, state, DEVICE);
        // Only an app that its owner has opened gets location. From Android 14 this throws without the permission.
        if (Screen.opened) {
            try {
                service.startForeground(id, state, LOCATING);
            } catch (IllegalStateException | SecurityException e) {
                Log.w(Job.TAG, e);
            }
        }
    }
}
