package keelmirror;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Collections;
import javax.inject.Inject;
import javax.inject.Named;
import org.eclipse.aether.RepositorySystemSession;
import org.eclipse.aether.repository.*;
import org.eclipse.aether.spi.localrepo.LocalRepositoryManagerFactory;

/**
 * A core extension for Maven. What a build installs goes to the user's local repository, and is
 * read from there. What it downloads goes to keel's private cache, and is read only from there.
 *
 * `make maven-extension` builds the jar beside this file. See journal/private-caches-for-builds.md.
 */
@Named("keel")
public final class PrivateDownloads implements LocalRepositoryManagerFactory {
    private final LocalRepositoryManagerFactory usual;

    @Inject
    public PrivateDownloads(@Named("enhanced") LocalRepositoryManagerFactory usual) {
        this.usual = usual;
    }

    public float getPriority() {
        return Float.MAX_VALUE;
    }

    public LocalRepositoryManager newInstance(RepositorySystemSession session, LocalRepository own)
            throws NoLocalRepositoryManagerException {
        File cache = real(Paths.get(URI.create(System.getProperty("keel.downloads"))).toFile());
        Router router = new Router(managerOf(session, own.getBasedir()), managerOf(session, cache));
        // A proxy also has the methods that later releases of Maven add.
        Class<?>[] types = {LocalRepositoryManager.class};
        return (LocalRepositoryManager) Proxy.newProxyInstance(types[0].getClassLoader(), types, router);
    }

    private LocalRepositoryManager managerOf(RepositorySystemSession session, File folder)
            throws NoLocalRepositoryManagerException {
        return usual.newInstance(session, new LocalRepository(folder));
    }

    static File real(File path) {
        try {
            return path.getCanonicalFile();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static final class Router implements InvocationHandler {
        private final LocalRepositoryManager installs, downloads;

        Router(LocalRepositoryManager installs, LocalRepositoryManager downloads) {
            this.installs = installs;
            this.downloads = downloads;
        }

        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            Object subject = arguments == null ? null : arguments[arguments.length - 1];
            if (subject instanceof LocalArtifactRequest) {
                return find((RepositorySystemSession) arguments[0], (LocalArtifactRequest) subject);
            }
            if (method.getName().equals("equals")) return proxy == subject;
            boolean isRemote = method.getName().contains("Remote") || originOf(subject) != null;
            try {
                Object result = method.invoke(isRemote ? downloads : installs, arguments);
                if (isRemote && subject instanceof LocalArtifactRegistration) {
                    open(((LocalArtifactRegistration) subject).getArtifact().getFile());
                }
                return isRemote && result instanceof String ? fromInstalls((String) result) : result;
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
        }

        private static RemoteRepository originOf(Object it) {
            if (it instanceof LocalArtifactRegistration) return ((LocalArtifactRegistration) it).getRepository();
            if (it instanceof LocalMetadataRegistration) return ((LocalMetadataRegistration) it).getRepository();
            return it instanceof LocalMetadataRequest ? ((LocalMetadataRequest) it).getRepository() : null;
        }

        /** Maven joins each path to the user's repository, which must exist for `..` to leave it. */
        private String fromInstalls(String download) {
            File own = installs.getRepository().getBasedir();
            own.mkdirs();
            // By way of the root, so that it holds whether or not a plug-in follows links.
            int depth = Math.max(own.getAbsoluteFile().toPath().getNameCount(), real(own).toPath().getNameCount());
            return String.join("/", Collections.nCopies(depth, ".."))
                    + new File(downloads.getRepository().getBasedir(), download);
        }

        private LocalArtifactResult find(RepositorySystemSession session, LocalArtifactRequest request) {
            LocalArtifactResult result = installs.find(session, request);
            boolean isInstalled = isInstalled(result);
            if (!isInstalled) result = downloads.find(session, request);
            try {
                open(result.getFile());
            } catch (UncheckedIOException denial) {
                if (isInstalled) throw denial;
                return new LocalArtifactResult(request); // so it asks the agent, which says why
            }
            return result;
        }

        /** A build with nothing to compile would open no jar, so the gate would judge none. */
        private static void open(File file) {
            try {
                if (file != null && file.exists()) new FileInputStream(file).close();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }

        /** Maven takes a file of unknown origin for an install. A real one is in the list of versions. */
        private static boolean isInstalled(LocalArtifactResult found) {
            if (!found.isAvailable() || found.getRepository() != null) return false;
            Path file = found.getFile().toPath();
            String version = found.getRequest().getArtifact().getBaseVersion();
            return has(file.resolveSibling("_remote.repositories"), "\n" + file.getFileName() + ">=")
                    || has(file.getParent().resolveSibling("maven-metadata-local.xml"), ">" + version + "<");
        }

        private static boolean has(Path file, String text) {
            try {
                return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).contains(text);
            } catch (IOException missing) {
                return false;
            }
        }
    }
}
