package example.floodlight;

import android.webkit.WebView;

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

        Screen.page = Screen.check = null;
        Screen.trouble = "dead";
        Screen.changed();
        app.onClick(app.banner);
        CheckActivity check = new CheckActivity();
        check.onCreate(null);
        check.onResume();
        System.out.println("with a dead node the self-check shows " + check.web.url);
        check.onDestroy();

        app.onPause();
        app.onDestroy();
        WebView.LOADS.clear();
        serve("/", 4);
        System.out.println("a new node, once the app is closed with an SOS unsaved, loads " + WebView.LOADS);
    }

    private static void serve(String path, int token) {
        Screen.page = "http://node" + path + "?token=" + token;
        Screen.check = "http://node/check?token=" + token;
        Screen.changed();
    }
}
