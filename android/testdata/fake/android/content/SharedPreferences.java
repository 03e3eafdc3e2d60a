package android.content;

import java.util.HashMap;
import java.util.Map;

public record SharedPreferences(String file) {
    private static final Map<String, Boolean> DISK = new HashMap<>();

    public boolean getBoolean(String name, boolean absent) { return DISK.getOrDefault(file + "/" + name, absent); }
    public SharedPreferences edit() { return this; }
    public Change putBoolean(String name, boolean value) { return () -> DISK.put(file + "/" + name, value); }

    public interface Change {
        void apply();
    }
}
