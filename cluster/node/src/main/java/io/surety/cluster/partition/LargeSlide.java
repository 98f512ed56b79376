package io.surety.cluster.partition;

import io.surety.ingest.Extract;
import io.surety.mesh.Async;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import io.surety.protocol.ReadingBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Cuts a slide into a derived partition's entries while it holds one page of it, since the whole may not fit the heap. */
final class LargeSlide {
    private static final long RETRY_MS = 100;

    private final Loop loop;
    private final Delivery slide;
    private final IntFunction<SharePages> pagesOfPart;
    private final Runnable onPage;
    private final Deque<byte[]> batches = new ArrayDeque<>();
    private @Nullable SharePages pages;
    private int nextPiece;

    /** The rows that come before the batches in hand, and before their piece. */
    private int passedRows;

    private int rowsBeforePiece;
    private boolean fetching;

    LargeSlide(Loop loop, Delivery slide, IntFunction<SharePages> pagesOfPart, Runnable onPage) {
        this.loop = loop;
        this.slide = slide;
        this.pagesOfPart = pagesOfPart;
        this.onPage = onPage;
    }

    /** Whether it can go on from so many rows of the slide after one. */
    boolean continues(long after, int logged) {
        return after == slide.after() && logged >= passedRows;
    }

    /** What follows the first {@code logged} rows, or null until that has come. */
    @Nullable
    Extract nextEntry(int logged, int entryBytes) {
        while (!fetching) {
            if (batches.isEmpty()) {
                if (!readOn()) {
                    return new Extract(slide.after(), logged, slide.through(), false, List.of());
                }
            } else if (passedRows < logged) {
                passedRows += ReadingBatch.rowCount(batches.remove());
            } else {
                return new Extract(slide.after(), logged, slide.after(), true, firstBatches(entryBytes));
            }
        }
        return null;
    }

    /** Returns false at the slide's end. */
    private boolean readOn() {
        if (pages != null && !pages.isOver()) {
            fetch(pages);
        } else if (nextPiece < slide.pieces().size()) {
            Delivery.Piece piece = slide.pieces().get(nextPiece++);
            rowsBeforePiece = passedRows;
            if (VertexSupply.isLeftOut(piece)) {
                pages = pagesOfPart.apply(piece.part());
            } else {
                batches.addAll(Parcel.batchesOf(piece.value()));
            }
        } else {
            return false;
        }
        return true;
    }

    private void fetch(SharePages from) {
        fetching = true;
        Runnable goOn = () -> {
            fetching = false;
            onPage.run();
        };
        Async.when(
                loop,
                from.next(),
                page -> {
                    batches.addAll(page);
                    goOn.run();
                },
                _ -> {
                    pages = null;
                    nextPiece--;
                    passedRows = rowsBeforePiece;
                    loop.schedule(RETRY_MS, goOn);
                });
    }

    private List<byte[]> firstBatches(int entryBytes) {
        List<byte[]> first = new ArrayList<>();
        int bytes = 0;
        for (byte[] batch : batches) {
            if (bytes < entryBytes) {
                first.add(batch);
                bytes += batch.length;
            }
        }
        return first;
    }
}
