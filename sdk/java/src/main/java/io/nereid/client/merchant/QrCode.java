package io.nereid.client.merchant;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.LuminanceSource;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.common.GlobalHistogramBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import com.google.zxing.qrcode.QRCodeWriter;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.codec.MalformedException;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import javax.imageio.ImageIO;

/** The QR code of an invoice's URI. */
public final class QrCode {
  private static final int PIXELS_PER_MODULE = 8;
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET_COLORS = "\033[0m";

  /** Indexed by the upper module plus twice the lower one. */
  private static final String HALF_BLOCKS = " \u2580\u2584\u2588";

  private final BitMatrix modules;

  public QrCode(Invoice invoice) {
    try {
      modules = new QRCodeWriter().encode(invoice.toUri(), BarcodeFormat.QR_CODE, 0, 0);
    } catch (WriterException e) {
      throw new AssertionError("the largest invoice fits a QR code", e);
    }
  }

  /** Returns whether {@code file} is an image of nothing but an invoice's code. */
  public static boolean isInvoiceImage(Path file) throws IOException {
    BufferedImage image = ImageIO.read(file.toFile());
    if (image == null) {
      return false;
    }
    int width = image.getWidth();
    int height = image.getHeight();
    LuminanceSource pixels =
        new RGBLuminanceSource(width, height, image.getRGB(0, 0, width, height, null, 0, width));
    try {
      Invoice.parseUri(
          new QRCodeReader()
              .decode(
                  new BinaryBitmap(new GlobalHistogramBinarizer(pixels)),
                  Map.of(DecodeHintType.PURE_BARCODE, true))
              .getText());
      return true;
    } catch (ReaderException | MalformedException e) {
      return false;
    }
  }

  public void writePng(OutputStream out) throws IOException {
    int size = modules.getWidth() * PIXELS_PER_MODULE;
    BufferedImage image = new BufferedImage(size, size, BufferedImage.TYPE_BYTE_BINARY);
    for (int y = 0; y < size; y++) {
      for (int x = 0; x < size; x++) {
        image
            .getRaster()
            .setSample(x, y, 0, modules.get(x / PIXELS_PER_MODULE, y / PIXELS_PER_MODULE) ? 0 : 1);
      }
    }
    ImageIO.write(image, "png", out);
  }

  /** Returns the code for a terminal, with two rows of modules per line. */
  public String toTerminalText() {
    StringBuilder text = new StringBuilder();
    for (int y = 0; y < modules.getHeight(); y += 2) {
      text.append(BLACK_ON_WHITE);
      for (int x = 0; x < modules.getWidth(); x++) {
        boolean lower = y + 1 < modules.getHeight() && modules.get(x, y + 1);
        text.append(HALF_BLOCKS.charAt((modules.get(x, y) ? 1 : 0) + (lower ? 2 : 0)));
      }
      text.append(RESET_COLORS).append('\n');
    }
    return text.toString();
  }
}
