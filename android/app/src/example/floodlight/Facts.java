package example.floodlight;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.Context;
import android.content.pm.PackageInfo;
import android.content.pm.PackageManager;
import android.location.LocationManager;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.os.BatteryManager;
import android.os.Build;
import android.os.PowerManager;
import android.util.Log;
import android.webkit.WebView;
import java.io.IOException;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the phone's state for facts.go, which judges it. */
final class Facts {
    private Facts() {
    }

    /** Returns null on a device with no Bluetooth. */
    static BluetoothAdapter adapter(Context context) {
        BluetoothManager manager = context.getSystemService(BluetoothManager.class);
        return manager == null ? null : manager.getAdapter();
    }

    /** What cannot be read is left out. */
    static void addTo(List<String> facts, Context context) {
        facts.add("sdk=" + Build.VERSION.SDK_INT);
        facts.add("model=" + Build.MANUFACTURER + " " + Build.MODEL);
        facts.add("language=" + context.getString(R.string.language));
        try {
            addSettings(facts, context);
        } catch (PackageManager.NameNotFoundException | RuntimeException e) {
            Log.w(Job.TAG, e);
        }
        try {
            addInterfaces(facts, context);
        } catch (IOException | RuntimeException e) {
            Log.w(Job.TAG, e);
        }
    }

    private static void addSettings(List<String> facts, Context context) throws PackageManager.NameNotFoundException {
        PackageManager packages = context.getPackageManager();
        String name = context.getPackageName();
        for (String permission : packages.getPackageInfo(name, PackageManager.GET_PERMISSIONS).requestedPermissions) {
            if (context.checkSelfPermission(permission) != PackageManager.PERMISSION_GRANTED) {
                facts.add("refused=" + permission);
            }
        }
        facts.add("notifications=" + Tray.allowed(context));
        facts.add("background=" + context.getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(name));
        BatteryManager battery = context.getSystemService(BatteryManager.class);
        if (battery != null) {
            facts.add("battery=" + battery.getIntProperty(BatteryManager.BATTERY_PROPERTY_CAPACITY) + " " + battery.isCharging());
        }
        BluetoothAdapter adapter = adapter(context);
        facts.add("bluetoothLE=" + packages.hasSystemFeature(PackageManager.FEATURE_BLUETOOTH_LE));
        facts.add("bluetooth=" + (adapter != null && adapter.isEnabled()));
        facts.add("location=" + context.getSystemService(LocationManager.class).isLocationEnabled());
        PackageInfo webView = WebView.getCurrentWebViewPackage();
        facts.add("webView=" + (webView == null ? "" : webView.versionName));
    }

    private static void addInterfaces(List<String> facts, Context context) throws IOException {
        ConnectivityManager connectivity = context.getSystemService(ConnectivityManager.class);
        Map<String, String> listed = new HashMap<>();
        for (Network network : connectivity.getAllNetworks()) {
            LinkProperties link = connectivity.getLinkProperties(network);
            NetworkCapabilities has = connectivity.getNetworkCapabilities(network);
            if (link != null && has != null) {
                // A VPN also claims the transport that it runs over.
                boolean local = !has.hasTransport(NetworkCapabilities.TRANSPORT_VPN)
                        && (has.hasTransport(NetworkCapabilities.TRANSPORT_WIFI) || has.hasTransport(NetworkCapabilities.TRANSPORT_ETHERNET));
                listed.put(link.getInterfaceName(), (local ? "local " : "other ") + network.getNetworkHandle());
            }
        }
        for (NetworkInterface each : Collections.list(NetworkInterface.getNetworkInterfaces())) {
            StringBuilder fact = new StringBuilder("interface=" + each.getIndex() + " " + each.getName());
            fact.append(' ').append(listed.getOrDefault(each.getName(), "unlisted 0"));
            for (InterfaceAddress own : each.getInterfaceAddresses()) {
                fact.append(' ').append(own.getAddress().getHostAddress().split("%")[0]).append('/').append(own.getNetworkPrefixLength());
            }
            facts.add(fact.toString());
        }
    }
}
