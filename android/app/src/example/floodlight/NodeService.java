package example.floodlight;

import android.app.Service;
import android.bluetooth.BluetoothAdapter;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.location.LocationManager;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkRequest;
import android.net.wifi.WifiManager;
import android.os.Build;
import android.os.Handler;
import android.os.IBinder;
import android.os.Looper;
import android.os.Message;
import android.os.PowerManager;
import android.util.Log;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the node, tells it the facts, and carries out its orders on the main thread. */
public final class NodeService extends Service implements Node.Host, Handler.Callback {
    private static final int ANDROID_13 = 33;
    /** Context.RECEIVER_EXPORTED. Bluetooth's broadcasts are not the system's own, and a forged one only has the facts read again. */
    private static final int EXPORTED = 2;
    private static final long REPORT_MILLIS = 1000;
    private static final int REPORT = 1;
    private static final int OBEY = 2;
    private static final int DIED = 3;

    static NodeService running;

    private final Handler main = new Handler(Looper.getMainLooper(), this);
    private final BroadcastReceiver settingsWatch = new BroadcastReceiver() {
        @Override public void onReceive(Context context, Intent intent) {
            report();
        }
    };
    private final ConnectivityManager.NetworkCallback networkWatch = new ConnectivityManager.NetworkCallback() {
        @Override public void onLinkPropertiesChanged(Network network, LinkProperties link) {
            main.sendEmptyMessage(REPORT);
        }

        @Override public void onLost(Network network) {
            main.sendEmptyMessage(REPORT);
        }
    };
    private Tray tray;
    private Awake awake;
    private Node node;
    private WifiManager.MulticastLock multicast;
    private String state;
    private String death = "";

    @Override public IBinder onBind(Intent intent) {
        return null;
    }

    @Override public void onCreate() {
        running = this;
        tray = new Tray(this);
        state = getString(R.string.starting);
        awake = new Awake(getSystemService(PowerManager.class));
        Screen.courier = new Courier(this, awake);
        // Android lets an app run a program only from its folder of libraries.
        node = new Node(Arrays.asList(getApplicationInfo().nativeLibraryDir + "/libfloodlight.so",
                getNoBackupFilesDir().getPath(), getCacheDir().getPath(), getApplicationInfo().sourceDir), this, awake);
        node.start();
        watch();
        Starter.setAlarm(this);
    }

    private void watch() {
        IntentFilter changes = new IntentFilter(BluetoothAdapter.ACTION_STATE_CHANGED);
        changes.addAction(LocationManager.MODE_CHANGED_ACTION);
        changes.addAction(Intent.ACTION_LOCALE_CHANGED);
        changes.addAction("android.net.conn.TETHER_STATE_CHANGED"); // not public; without it the next alarm finds a hotspot
        registerReceiver(settingsWatch, changes, Build.VERSION.SDK_INT >= ANDROID_13 ? EXPORTED : 0);
        getSystemService(ConnectivityManager.class).registerNetworkCallback(new NetworkRequest.Builder().build(), networkWatch);
        WifiManager wifi = getApplicationContext().getSystemService(WifiManager.class);
        if (wifi != null) {
            multicast = wifi.createMulticastLock(Job.TAG);
            multicast.acquire();
        }
    }

    /** Each startForegroundService must be answered by a startForeground. */
    @Override public int onStartCommand(Intent intent, int flags, int id) {
        try {
            Foreground.enter(this, Tray.STATE_ID, tray.state(state));
            tray.remove(Tray.STOPPED);
        } catch (IllegalStateException | SecurityException e) {
            // From Android 12 this can be refused to a service that the system itself has started again.
            Log.w(Job.TAG, e);
            tray.showStopped();
            stopSelf();
        }
        report();
        return START_STICKY;
    }

    @Override public void onDestroy() {
        running = null;
        unregisterReceiver(settingsWatch);
        getSystemService(ConnectivityManager.class).unregisterNetworkCallback(networkWatch);
        if (multicast != null) {
            multicast.release();
        }
        node.close();
        awake.close();
        Screen.page = null;
        Screen.check = null;
        Screen.trouble = null;
        Screen.changed();
        Screen.courier = null;
    }

    void alarm() {
        Starter.setAlarm(this);
        node.alarm();
        report();
        Screen.courier.alarm();
    }

    private void report() {
        awake.hold(REPORT_MILLIS);
        List<String> facts = new ArrayList<>(Arrays.asList("facts", "opened=" + Screen.opened, "death=" + death, "awakeS=" + awake.totalSeconds()));
        Facts.addTo(facts, this);
        node.report(facts);
    }

    @Override public void started() {
        main.sendEmptyMessage(REPORT);
    }

    @Override public void obey(String[] order) {
        main.obtainMessage(OBEY, order).sendToTarget();
    }

    @Override public void died(String how) {
        main.obtainMessage(DIED, how).sendToTarget();
    }

    @Override public boolean handleMessage(Message message) {
        if (running != this) {
            return true;
        }
        try {
            if (message.what == REPORT) {
                report();
            } else if (message.what == OBEY) {
                carryOut((String[]) message.obj);
            } else {
                death = (String) message.obj;
                Screen.page = null;
                Screen.check = null;
                setState(true, getString(R.string.dead) + " (" + death + ")");
            }
            Screen.changed();
        } catch (RuntimeException e) {
            Log.w(Job.TAG, e); // the phone goes on relaying
        }
        return true;
    }

    private void carryOut(String[] order) {
        switch (order[0]) {
            case "bluetooth":
                new Bluetooth(Facts.adapter(this), order[1], awake).start();
                break;
            case "router":
                new Router(order[1]).start();
                break;
            case "pages":
                Screen.page = order[1];
                Screen.check = order[2];
                break;
            case "state":
                setState(Boolean.parseBoolean(order[1]), order[2]);
                break;
            case "ask":
                Screen.permissionsToAsk = Arrays.copyOfRange(order, 1, order.length);
                break;
            case "show":
                tray.show(order[1], order[2], order[3]);
                break;
            case "remove":
                tray.remove(order[1]);
                break;
            default:
                throw new IllegalArgumentException(order[0]);
        }
    }

    private void setState(boolean trouble, String text) {
        state = text;
        Screen.trouble = trouble ? text : null;
        tray.showState(text);
    }
}
