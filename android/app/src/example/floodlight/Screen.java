package example.floodlight;

import android.net.Uri;
import java.util.ArrayList;
import java.util.List;

/** What the service gives the activities to show. Only the main thread uses it. */
final class Screen {
    /** The addresses are null while there is no node, since another app may then have the port. */
    static String page;
    static String check;
    /** Null while all is well. */
    static String trouble;
    static String[] permissionsToAsk = {};
    /** An activity has been shown since the app's process began. */
    static boolean opened;
    /** Hidden ones too, since a page needs each new node's token to send an SOS that it still holds. */
    static final List<WebActivity> LIVING = new ArrayList<>();
    /** Null while there is no service. */
    static Courier courier;

    private Screen() {
    }

    /** Whether a link leads to the node. */
    static boolean own(Uri link) {
        return page != null && page.startsWith(link.getScheme() + "://" + link.getAuthority() + "/");
    }

    static boolean pageInFront() {
        for (WebActivity activity : LIVING) {
            if (activity instanceof MainActivity && activity.inFront) {
                return true;
            }
        }
        return false;
    }

    static void changed() {
        for (WebActivity activity : LIVING) {
            activity.show();
        }
        if (courier != null) {
            courier.review();
        }
    }
}
