package example.floodlight;

import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.net.Uri;
import android.provider.Settings;
import android.util.Log;

/** The self-check's links of the scheme floodlight, which ask for what only Java can do. */
final class Links {
    private Links() {
    }

    static void follow(Activity from, Uri link) {
        if (!"floodlight".equals(link.getScheme())) {
            return;
        }
        if ("settings".equals(link.getHost())) {
            Uri app = link.getBooleanQueryParameter("own", false) ? Uri.fromParts("package", from.getPackageName(), null) : null;
            if (!open(from, new Intent(link.getQueryParameter("action"), app))) {
                open(from, new Intent(Settings.ACTION_SETTINGS));
            }
        } else if ("send".equals(link.getHost())) {
            Intent report = new Intent(Intent.ACTION_SEND).setType("text/plain").putExtra(Intent.EXTRA_TEXT, link.getQueryParameter("text"));
            open(from, Intent.createChooser(report, null));
        } else if ("stop".equals(link.getHost())) {
            turnOff(from);
        }
    }

    /** An activity that stayed would turn the app on again. */
    static void turnOff(Activity from) {
        Starter.turnOff(from);
        from.finishAffinity();
    }

    /** A maker may have left out any screen of Settings. */
    private static boolean open(Activity from, Intent intent) {
        try {
            from.startActivity(intent);
            return true;
        } catch (ActivityNotFoundException | SecurityException e) {
            Log.w(Job.TAG, e);
            return false;
        }
    }
}
