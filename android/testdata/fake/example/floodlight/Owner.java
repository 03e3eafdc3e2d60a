package example.floodlight;

import android.view.View;
import android.webkit.WebView;
import android.widget.Button;
import android.widget.LinearLayout;
import java.util.List;

/** Uses the app's main activity as a phone's owner would, and prints what comes of each step. */
final class Owner {
    public static void main(String[] args) {
        MainActivity app = new MainActivity();
        app.onCreate(null);
        app.onResume();

        serve("/check", 1);
        app.web.tap("floodlight://settings?action=storage");
        System.out.println("a full phone's button opens " + app.started);
        app.started.clear();

        serve("/", 1);
        app.web.tap("floodlight://settings?action=storage");
        System.out.println("the same link in the page opens " + app.started);

        app.web.fail();
        app.banner.delayed.forEach(Runnable::run);
        System.out.println("after a failed load: " + app.web.url);

        app.onPause();
        Screen.permissionsToAsk = new String[] {"location"};
        serve("/", 2);
        System.out.println("a new node with the screen off: " + app.web.url + " " + app.started);
        app.onResume();
        System.out.println("unlocking opens " + app.started);

        app.web.unsaved = true;
        serve("/", 3);
        System.out.println("a new node with an SOS unsaved: " + app.web.url);

        CheckActivity check = new CheckActivity();
        check.onCreate(null);
        check.onResume();
        System.out.println("buttons beside the self-check: " + buttons(check).size());
        die();
        System.out.println("with a dead node the banner says: " + app.banner.text);
        for (Button button : buttons(check)) {
            button.performClick();
            System.out.println("after " + button.text + ", on: " + Starter.on + ", closed: " + check.finished);
        }
        check.onDestroy();

        app.onPause();
        app.onDestroy();
        WebView.LOADS.clear();
        serve("/", 4);
        System.out.println("a new node, once the app is closed with an SOS unsaved, loads " + WebView.LOADS);
    }

    private static List<Button> buttons(WebActivity activity) {
        return ((LinearLayout) activity.content).children.stream()
                .filter(view -> view instanceof Button && view.visibility == View.VISIBLE).map(Button.class::cast).toList();
    }

    private static void die() {
        Screen.page = Screen.check = null;
        Screen.trouble = "dead";
        Screen.changed();
    }

    private static void serve(String path, int token) {
        Screen.page = "http://node" + path + "?token=" + token;
        Screen.check = "http://node/check?token=" + token;
        Screen.changed();
    }
}
