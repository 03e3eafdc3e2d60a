package example.floodlight;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.Service;
import android.content.Context;
import android.os.Build;
import android.os.PowerManager;
import android.view.View;
import android.webkit.WebView;
import android.widget.Button;
import android.widget.LinearLayout;
import java.util.List;

/** Uses the app's main activity as a phone's owner would, and prints what comes of each step. */
final class Owner {
    public static void main(String[] args) throws ReflectiveOperationException {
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

        leaveAnSOSUnsaved(app);
        listen("on an ordinary day", false);
        listen("after a boot", true);

        for (int sdk : new int[] {29, 31, 34}) {
            Build.VERSION.SDK_INT = sdk;
            System.out.printf("API %d: %#x at boot, %#x once opened, %#x with location refused%n",
                    sdk, serviceTypes(false, true), serviceTypes(true, true), serviceTypes(true, false));
        }
    }

    private static void listen(String when, boolean justBooted) {
        Context context = new Context();
        NotificationManager manager = context.notifications;
        manager.justBooted = justBooted;
        Tray tray = new Tray(context);
        tray.showState("on");
        tray.show("a", "order", "");
        tray.show("b", "crew", "");
        tray.remove("a");
        System.out.println("left " + when + ": " + manager.titles());
        tray.remove("b");
        System.out.println("with no news " + when + ": " + manager.getActiveNotifications().length);
        for (String round : List.of("1", "2")) {
            tray.show("c", "job " + round, "");
            tray.show("d", "note " + round, "");
            manager.cancelAll(); // she swipes them away
        }
        System.out.println("heard " + when + ": " + manager.sounded);
    }

    private static int serviceTypes(boolean opened, boolean permitted) {
        Service service = new Service();
        Screen.opened = opened;
        service.mayLocate = opened && permitted;
        Foreground.enter(service, 1, new Notification());
        return service.types;
    }

    private static void leaveAnSOSUnsaved(MainActivity app) throws ReflectiveOperationException {
        startService();
        serve("/", 4);
        app.onPause();
        offScreen("locked with nothing to send");
        app.onResume();
        app.web.tellUnsent(true);
        offScreen("in front with an SOS unsaved");
        app.onPause();
        offScreen("locked");
        System.out.println("the pages take themselves for off the screen: " + WebView.LIVING.stream().map(web -> ((Page) web.app).offScreen()).toList());
        die();
        offScreen("the node dies");
        app.onDestroy();
        serve("/", 5);
        offScreen("the app is closed, and a node starts");
        die();
        PowerManager power = startService();
        serve("/check", 6);
        offScreen("the phone restarts with a full disk");
        serve("/", 6);
        offScreen("there is room again");
        System.out.println("kept awake: " + (power.heldUntil > 0));

        WebView.LIVING.get(0).fail();
        Screen.courier.alarm();
        offScreen("a load fails, and an alarm comes");
        WebView.LIVING.get(0).crash();
        Screen.changed();
        offScreen("the renderer dies");
        WebView.missing = true;
        Screen.courier.alarm();
        WebView.missing = false;
        Screen.courier.alarm();
        offScreen("two alarms, the first with no WebView");
        WebView courier = WebView.LIVING.get(0);
        courier.tellUnsent(true);
        courier.fail("/v1/calls");
        Screen.courier.alarm();
        System.out.println("left to work: " + WebView.LIVING.equals(List.of(courier)));
        courier.fail("/assets/main.js");
        Screen.courier.alarm();
        System.out.println("replaced if it lacks a file: " + (WebView.LIVING.get(0) != courier));
        int loads = 0;
        for (int alarm = 0; alarm < 3600 / 22 || WebView.LIVING.isEmpty() && alarm < 4000 / 22; alarm++) {
            if (!WebView.LIVING.isEmpty()) {
                loads++;
                WebView.LIVING.get(0).crash();
            }
            Screen.courier.alarm();
        }
        System.out.println("loads in an hour in which each renderer dies: " + (loads <= 20 ? "at most 20" : loads));
        WebView.LIVING.get(0).tellUnsent(false);
        offScreen("the SOS is saved");
    }

    /** Does what NodeService does. */
    private static PowerManager startService() {
        PowerManager power = new PowerManager();
        Screen.courier = new Courier(new Context(), new Awake(power));
        return power;
    }

    private static void offScreen(String step) {
        System.out.println(step + ": " + WebView.LIVING.stream().filter(web -> !web.wasAttached).map(web -> web.url).toList());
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
