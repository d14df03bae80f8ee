package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** An element of one of S3's XML documents, which have no attributes of interest and no mixed content. */
record S3Xml(XmlElement element) {
    static final S3Xml EMPTY = new S3Xml(XmlElement.empty());

    /** Returns the root element of {@code document}. */
    static S3Xml parse(ByteBuf document) throws IOException {
        try {
            return new S3Xml(XmlDomParser.parse(new ByteBufInputStream(document.duplicate())));
        } catch (SdkClientException failure) {
            throw new IOException("response is not a valid XML document", failure);
        }
    }

    /** Returns the body of a quiet DeleteObjects request, whose response lists only the keys that failed. */
    static byte[] formatDeleteRequest(List<String> keys) {
        return keys.stream()
                .map(key -> "<Object><Key>" + XmlEscapers.xmlContentEscaper().escape(key) + "</Key></Object>")
                .collect(Collectors.joining(
                        "",
                        "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">",
                        "<Quiet>true</Quiet></Delete>"))
                .getBytes(UTF_8);
    }

    String getName() {
        return element.elementName();
    }

    List<S3Xml> getChildren(String childName) {
        return element.getElementsByName(childName).stream().map(S3Xml::new).toList();
    }

    /** Returns the text of the first child named {@code childName}, or "" if there is none. */
    String getText(String childName) {
        List<XmlElement> children = element.getElementsByName(childName);
        return children.isEmpty() ? "" : children.getFirst().textContent();
    }
}
