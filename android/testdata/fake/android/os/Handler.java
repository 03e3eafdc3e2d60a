package android.os;

public record Handler(Looper looper) {
    public void post(Runnable work) { looper.waiting().add(work); }
}
