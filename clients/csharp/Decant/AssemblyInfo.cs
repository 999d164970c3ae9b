// The conformance scripts drive the session directly.
[assembly: System.Runtime.CompilerServices.InternalsVisibleTo("Decant.Tests")]
