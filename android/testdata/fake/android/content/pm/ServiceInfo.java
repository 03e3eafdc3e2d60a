package android.content.pm;

public final class ServiceInfo {
    public static final int FOREGROUND_SERVICE_TYPE_LOCATION = 8, FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE = 16;
}
